#include "cluster/client/held_job.hpp"

#include "cluster/client/pause.hpp"
#include "cluster/client/remote_dataset.hpp"
#include "cluster/client/row_stream.hpp"

namespace millrace::inline client {
namespace {

// A hold lasts 60 s, so several renewals may fail.
constexpr Seconds kRenewalInterval{10};

}  // namespace

HeldJob::HeldJob(const Client& client, std::string job, const std::optional<Part>& part)
    : job_(std::move(job)),
      transfer_(std::make_shared<Transfer>(client)),
      renewer_(client.another(0)),
      request_(part ? Json{{"part", part->number}, {"parts", part->count}} : Json::object()),
      held_(client.another().post(job_path(job_) + "/hold", request_)),
      settings_(held_.at("settings").get<Case>()),
      holder_([this](const std::stop_token& stop) { keep_holding(stop); }) {}

void HeldJob::keep_holding(const std::stop_token& stop) {
  for (bool release = false; !release;) {
    release = !pause_unless_stopped(stop, kRenewalInterval);
    try {
      request_.update(
          {{"hold", held_.at("hold")}, {"release", release}, {"done", release && !has_failed_}});
      renewer_.post(job_path(job_) + "/hold", request_);
    } catch (const std::exception&) {
      // If the hold lapses and a dataset goes, the read of it fails and says so.
    }
  }
}

void HeldJob::for_each_row(const std::function<void(const Row&)>& visit) {
  const auto saved = status().at("saved_step").get<Step>();
  Step last;
  transfer_->persist([&](Client& client) {
    RowStream stream(client, job_, last + 1);
    while (last < saved) {
      const auto rows = stream.next(0);
      if (rows.empty()) fail("the log of job {} ends at step {}, before its save", job_, last);
      for (const Row& row : rows)
        if (row.step <= saved) visit(row);
      last = rows.back().step;
    }
  });
}

std::optional<DatasetId> HeldJob::save() const {
  return held_.at("save").get<std::optional<DatasetId>>();
}

std::vector<DatasetId> HeldJob::snapshots() const { return held_.at("snapshots"); }

std::vector<DatasetId> HeldJob::records() const { return held_.at("records"); }

StoredDataset HeldJob::open(const DatasetId& id) { return open_dataset(transfer_, id); }

}  // namespace millrace::inline client
