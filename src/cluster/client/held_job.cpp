#include "cluster/client/held_job.hpp"

#include "base/bytes.hpp"
#include "base/clock.hpp"
#include "base/pause.hpp"
#include "cluster/client/remote_dataset.hpp"
#include "cluster/client/row_stream.hpp"
#include "files/pack/pack_index.hpp"

namespace millrace::inline client {
namespace {

// A hold lasts 60 s, so several renewals may fail.
constexpr Seconds kRenewalInterval{10};
// Within which parts that were started together have all asked for their holds.
constexpr double kGatheringSeconds = 10;
constexpr Seconds kGatheringPause{0.5};

Json request_for(const std::optional<Part>& part, HeldFor purpose, Try turn) {
  Json request = part ? Json{{"part", part->number}, {"parts", part->count}} : Json::object();
  if (purpose == HeldFor::pack) request["pack"] = true;
  if (turn.is_repeat) request["repeat"] = true;
  // The id also covers the requests that follow a refusal, each of which has a key of its own.
  if (part)
    request.update({{"finds_files", turn.finds_files},
                    {"folder", turn.folder},
                    {"request_id", to_hex(random_bytes(16))}});
  return request;
}

// A part that is too late for one transfer may only be the first to arrive of the next.
// Lost data is awaited for as long as the leader is rebuilding it.
Json first_hold(const Client& model, const std::string& job, const Json& request) {
  Client client = model.another();
  bool has_waited = false;
  for (double began = monotonic_seconds();; std::this_thread::sleep_for(kGatheringPause)) {
    try {
      return client.post(job_path(job) + "/hold", request);
    } catch (const Refused&) {
      if (monotonic_seconds() - began > kGatheringSeconds) throw;
    } catch (const Postponed& rebuild) {
      if (!std::exchange(has_waited, true))
        client.announce(fmt::format("Waiting: {}", rebuild.what()));
      began = monotonic_seconds();
    }
  }
}

}  // namespace

HeldJob::HeldJob(const Client& client, std::string job, const std::optional<Part>& part,
                 HeldFor purpose, Try turn)
    : job_(std::move(job)),
      transfer_(std::make_shared<Transfer>(client)),
      renewer_(client.another(0)),
      request_(request_for(part, purpose, turn)),
      held_(first_hold(client, job_, request_)),
      settings_(held_.at("settings").get<Case>()),
      holder_([this](const std::stop_token& stop) { keep_holding(stop); }) {}

void HeldJob::keep_holding(const std::stop_token& stop) {
  request_["contents"] = held_.value("contents", Json());
  for (bool release = false; !release;) {
    release = !pause_unless_stopped(stop, kRenewalInterval);
    const bool is_done = release && !has_failed_;
    const bool ends_part = is_done && request_.contains("part");
    const auto send = [&](Client& client) { client.post(job_path(job_) + "/hold", request_); };
    try {
      request_.update({{"hold", held_.at("hold")}, {"release", release}, {"done", is_done}});
      ends_part ? transfer_->persist(send) : send(renewer_);
    } catch (const std::exception& error) {
      // If the hold lapses and a dataset goes, the read of it fails and says so.
      if (ends_part) why_uncounted_ = error.what();
    }
  }
}

void HeldJob::finish() {
  holder_.request_stop();
  holder_.join();
  if (why_uncounted_)
    fail(
        "the cluster has not counted this part as done, so the others may be of another save "
        "({}); run all the parts again",
        *why_uncounted_);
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

ProbeSets HeldJob::archived_probes() const { return held_.value("archived_probes", ProbeSets()); }

std::vector<PlaneSettings> HeldJob::all_planes() const {
  return held_.value("all_planes", Json::array());
}

StoredDataset HeldJob::open(const DatasetId& id) { return open_dataset(transfer_, id); }

// A restored job may use a dataset's id again.
Json HeldJob::contents() {
  std::uint64_t bits = 0;
  if (save())
    for (const ShardRecord& shard : manifest(*save()).shards) bits += shard.checksum;
  return Json::array({held_.at("contents"), bits});
}

Json HeldJob::description() const {
  Json description;
  for (const char* key : {"status", "settings", "all_planes", "archived_probes"})
    description[key] = held_.at(key);
  return description;
}

void HeldJob::describe_as(const Json& description) {
  for (const auto& [key, value] : description.items()) held_.at(key) = value;
  settings_ = held_.at("settings").get<Case>();
}

std::optional<DatasetId> HeldJob::beginning() const {
  return save() ? save() : held_.at("start").get<std::optional<DatasetId>>();
}

Json HeldJob::leaders_records() const {
  if (!held_.contains("job_records")) fail("the coordinators cannot pack a job; upgrade them");
  return as_binary(held_.at("job_records"));
}

Manifest HeldJob::manifest(const DatasetId& id) { return manifest_of(*transfer_, id); }

void with_held_job(const Client& client, const std::string& job, const std::optional<Part>& part,
                   HeldFor purpose, Try turn, const std::function<void(HeldJob&)>& use) {
  constexpr Index kMostTries = 3;
  for (Index tries = 1;; ++tries) {
    bool was_held = false;
    try {
      HeldJob held(client, job, part, purpose, turn);
      was_held = true;
      use(held);
      return held.finish();
    } catch (const NotFound& gone) {
      if (!was_held) throw;
      if (part || tries == kMostTries)
        fail("the cluster let go of data that was being read ({}); run {} again", gone.what(),
             part ? "all the parts" : "this");
      client.announce(fmt::format("Beginning again, since {} any more", gone.what()));
    }
  }
}

}  // namespace millrace::inline client
