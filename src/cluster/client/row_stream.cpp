#include "cluster/client/row_stream.hpp"

#include "base/json.hpp"
#include "base/wrong_bits.hpp"
#include "case/packed_rows.hpp"

namespace millrace::inline client {
namespace {

// A small part of what the leader sends at once, so that it fits beside slow readers' answers.
constexpr Index kValuesInAnAnswer = 100'000;
constexpr Index kRowsOfUnknownWidth = 100;
constexpr int kMostTries = 3;

}  // namespace

bool has_ended(std::string_view state) {
  return state == "finished" || state == "failed" || state == "cancelled";
}

void require_same_job(const std::string& job, double submitted, const Json& status) {
  if (status.at("submitted") != submitted)
    fail<BadInput>("job {} is gone, and the cluster has given its id to another", job);
}

RowStream::RowStream(Client& client, const std::string& job, Step first)
    : client_(client), job_(job), wanted_(std::max(first, Step(1))) {}

std::span<const Row> RowStream::next(double wait_seconds) {
  const Index limit = rows_.empty()
                          ? kRowsOfUnknownWidth
                          : std::max<Index>(kValuesInAnAnswer / rows_.back().columns(), 1);
  const std::string path =
      fmt::format("{}/rows?format=binary&columns=all&seals=1&from={}&limit={}&wait={}",
                  job_path(job_), wanted_, limit, wait_seconds);
  Json answer;
  for (int tries = 1;; ++tries) {
    answer = parse_cbor(
        bytes_of(client_.send({.method = "GET", .path = path, .work_seconds = wait_seconds})));
    if (!submitted_) submitted_ = answer.at("submitted");
    require_same_job(job_, *submitted_, answer);
    rows_.clear();
    unpack_rows(answer.at("rows").get_binary(), rows_);
    if (std::ranges::all_of(rows_, &Row::is_sound)) break;
    if (tries == kMostTries) throw WrongBits("the rows of diagnostics that the cluster sends");
  }
  for (const Row& row : rows_) {
    if (row.step != wanted_) fail("the cluster sent step {} in place of {}", row.step, wanted_);
    ++wanted_;
  }
  logged_ = std::max(logged_, answer.at("step").get<Step>());
  state_ = answer.at("state");
  return rows_;
}

}  // namespace millrace::inline client
