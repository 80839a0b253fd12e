// A message is the length of each run's code, and then the codes, in code words.
#include "stepping/transfer.hpp"

#include <atomic>
#include <cstring>
#include <numeric>

#include "base/error.hpp"

namespace millrace::inline stepping {
namespace {

constexpr Index kLongestRun = 32;
constexpr Index kWordBytes = sizeof(CodeWord);

std::span<CodeWord> words_of(const Message& message) {
  return {reinterpret_cast<CodeWord*>(message.bytes().data()), message.bytes().size() / kWordBytes};
}

}  // namespace

Transfer::Transfer(const Block& block, Rank peer, Tag tag, const std::vector<Patch>& patches)
    : block_(&block), peer_(peer), tag_(tag) {
  for (const Patch& patch : patches)
    for (const Range y : split(patch.y, kLongestRun))
      for (const Range z : split(patch.z, kLongestRun)) runs_.push_back({patch.field, y, z});
  if (!runs_.empty()) block.team.mesh.prepare(peer, tag);
  room_.push_back(head());
  std::vector<TravellingLine> lines;
  for (const Patch& run : runs_) {
    room_.push_back(room_.back() + longest_code(run.y.size() * run.z.size(), block.grid.nx));
    first_lines_.push_back(std::ssize(lines));
    for (Index j = run.y.begin; j < run.y.end; ++j)
      for (Index k = run.z.begin; k < run.z.end; ++k) lines.push_back({peer, run.field, j, k});
  }
  histories_ = block.histories.of(lines, block.grid.nx);
}

Index Transfer::head() const { return round_up(std::ssize(runs_), kCodeAlignment); }

LineRun Transfer::lines_of(Index run, Cargo cargo) const {
  const auto [field, y, z] = runs_[run];
  const View& view = cargo[field];
  return {view.line(y.begin, z.begin), y.size() > 1 ? view.stride_y : view.stride_z,
          block_->grid.nx, std::span(histories_).subspan(first_lines_[run], y.size() * z.size())};
}

void Transfer::send(Cargo cargo) const {
  if (runs_.empty()) return;
  Team& team = block_->team;
  Message message = team.mesh.allocate(room_.back() * kWordBytes);
  const std::span<CodeWord> words = words_of(message);
  std::fill_n(words.begin(), head(), 0);
  const auto encode = [&](Index run, Index at) {
    words[run] = static_cast<CodeWord>(encode_lines(lines_of(run, cargo), &words[at]));
  };
  const bool shared = team.threads.size() > 1;
  if (shared)
    team.threads.for_each(std::ssize(runs_), [&](Index run, int) { encode(run, room_[run]); });
  Index end = head();
  for (Index run = 0; run < std::ssize(runs_); ++run) {
    if (shared) {
      std::memmove(&words[end], &words[room_[run]], words[run] * kWordBytes);
    } else {
      encode(run, end);
    }
    end += words[run];
  }
  message.shrink(end * kWordBytes);
  team.mesh.send(peer_, tag_, std::move(message));
}

void Transfer::receive(Cargo cargo) const {
  if (runs_.empty()) return;
  const Message message = block_->team.mesh.receive(peer_, tag_);
  const std::span<const CodeWord> words = words_of(message);
  std::atomic<bool> sound = std::ssize(words) >= head();
  block_->team.threads.for_each(sound ? std::ssize(runs_) : 0, [&](Index run, int) {
    const Index begin = std::accumulate(words.begin(), words.begin() + run, head());
    if (begin + words[run] > std::ssize(words) ||
        !decode_lines(lines_of(run, cargo), words.subspan(begin, words[run])))
      sound = false;
  });
  if (!sound) fail("rank {} sent a halo that does not fit this block", peer_);
}

}  // namespace millrace::inline stepping
