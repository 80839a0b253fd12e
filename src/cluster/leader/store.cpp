#include "cluster/leader/store.hpp"

#include "base/lanes.hpp"
#include "base/wrong_bits.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/announcements.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/invariants.hpp"
#include "cluster/leader/jobs/losses.hpp"
#include "cluster/leader/jobs/predecessors.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/rebuilds/earlier_replays.hpp"
#include "cluster/leader/runs/saves.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

constexpr std::size_t kMostEntries = 40 - Timeline::kEntries;
constexpr std::size_t kMostEntriesOfOneJob = 7;  // its four records, two manifests, and rows
constexpr Index kMostValues = 55'000;            // in rows
// While thousands of workers join, the roster would be written all the time. So a change to it
// alone waits, for longer the more was last written.
constexpr double kSmallRosterBytes = 64e3;
constexpr double kRosterBytesEachSecond = 2e6;

std::string key(std::string_view prefix, const JobId& job) { return std::string(prefix) + job; }

std::size_t entries_of(const Batch& batch) {
  return batch.records.size() + batch.files.size() + batch.logs.size();
}

bool has_room_for_a_job(const Batch& batch) {
  return entries_of(batch) + kMostEntriesOfOneJob <= kMostEntries;
}

template <class T>
std::shared_ptr<const T> load_file(const StoredState& stored, const std::string& name) {
  const Bytes* bytes = find(stored.files, name);
  return bytes ? std::make_shared<const T>(unpack<T>(*bytes)) : nullptr;
}

JobRecord load_record(const StoredState& stored, const JobId& id, Progress progress) {
  return {load_file<JobSpec>(stored, key(kSpecPrefix, id)),
          load_file<AttemptRecord>(stored, key(kAttemptPrefix, id)), std::move(progress)};
}

// Nothing is served until this is done, and the cases of a long queue take seconds to decode.
std::vector<std::pair<JobId, JobRecord>> load_records(const StoredState& stored) {
  constexpr Index kLanes = 4;
  std::vector<std::pair<JobId, JobRecord>> records;
  for (const auto& [name, bytes] : stored.records)
    if (name.starts_with(kProgressPrefix))
      records.emplace_back(name.substr(kProgressPrefix.size()), JobRecord{});
  for_each_in_lanes(0, std::ssize(records), kLanes, [&](Index place) {
    auto& [id, record] = records[place];
    record = load_record(stored, id, unpack<Progress>(stored.records.at(key(kProgressPrefix, id))));
  });
  return records;
}

void load_job(Cluster& cluster, const StoredState& stored, const JobId& id, JobRecord record) {
  Job& job = cluster.jobs[id];
  job.id = id;
  job.next = std::move(record);
  const bool had_gone_back = convert_earlier_replay(cluster, stored, job);
  job.has_lost_attempt = stored.lost.contains(key(kAttemptPrefix, id));
  if (const auto events = load_file<std::vector<Event>>(stored, key(kEventsPrefix, id)))
    job.events = *events;
  const std::vector<Row>* rows = find(stored.unsaved_rows, id);
  job.log = Log(job.next.first_row(), rows ? std::span(*rows) : std::span<const Row>());

  if (!job.next.attempt && job.life().is_live())
    become(cluster, job,
           job.life().stopped().explained(Trouble::interrupted,
                                          "every coordinator has lost its attempt's record"));
  if (!job.next.spec) {
    job.next.spec = std::make_shared<const JobSpec>();
    become(cluster, job,
           job.life().halted(Phase::failed, "every coordinator has lost its case", cluster.date));
  }
  job.seconds_per_step = job.progress().seconds_per_step;
  job.durable = job.next;
  if (!job.spec().request_id.empty())
    cluster.submissions[{job.spec().user, job.spec().request_id}] = id;
  adopt(cluster, job);
  if (had_gone_back) end_earlier_replay(cluster, job);
}

// Such dates decide whether a worker restarted before a save or after it, so order matters most.
void outrun_stored_dates(Cluster& cluster) {
  const auto outrun = [&](double date) {
    constexpr double kMarginSeconds = 1e-3;
    if (date > cluster.steady_date()) cluster.clock_lag = date - cluster.date + kMarginSeconds;
  };
  for (const auto& [name, worker] : cluster.workers)
    outrun(std::max({worker.record.restarted, worker.record.down_since, worker.record.slow_since,
                     worker.record.measured}));
  for (const auto& [id, job] : cluster.jobs) {
    const Progress& progress = job.next.progress;
    if (job.next.attempt) outrun(job.next.attempt->began);
    outrun(job.next.asked());
    outrun(std::max(progress.ticket.overtaken.value_or(0), progress.shrank_at[1]));
    for (const Generation& generation : progress.kept.generations) outrun(generation.began);
  }
  if (cluster.ledger.keep) outrun(cluster.ledger.keep->named);
  outrun(cluster.ledger.scrubbed.date);
  for (const auto& [id, dataset] : cluster.datasets) outrun(dataset.next.checked);
}

}  // namespace

void load(Cluster& cluster, const StoredState& stored) {
  if (const Bytes* ledger = find(stored.records, std::string(kLedgerKey)))
    cluster.ledger = unpack<Ledger>(*ledger);
  cluster.durable_next_job = cluster.ledger.next_job;
  cluster.durable_usage = cluster.ledger.usage;
  load_roster(cluster, stored);
  update_storage(cluster);
  for (const auto& [name, bytes] : stored.files)
    if (name.starts_with(kDatasetPrefix)) adopt(cluster, unpack<DatasetRecord>(bytes));
  for (auto& [id, record] : load_records(stored)) load_job(cluster, stored, id, std::move(record));
  for (const std::string& name : stored.lost)
    if (const auto id = dataset_with_key(name)) cluster.lost_datasets[*id] = false;
  for (const std::string& name : stored.lost)
    if (name.starts_with(kProgressPrefix)) {
      const JobId id = name.substr(kProgressPrefix.size());
      load_job(cluster, stored, id, load_record(stored, id, salvaged_progress(cluster, id)));
    }
  if (!cluster.jobs.empty())
    cluster.ledger.next_job =
        std::max(cluster.ledger.next_job, number_of(cluster.jobs.rbegin()->first) + 1);
  convert_earlier_branches(cluster);
  outrun_stored_dates(cluster);
}

std::optional<Batch> BatchWriter::next_batch() {
  if (in_flight_ || cluster_.touched.empty()) return std::nullopt;
  if (cluster_.now < roster_at_ && cluster_.touched.size() == 1 &&
      cluster_.is_touched.contains(Singleton::roster))
    return std::nullopt;
  Batch batch;
  values_left_ = kMostValues;
  while (!cluster_.touched.empty() && has_room_for_a_job(batch)) {
    const auto& [id, touch] = cluster_.touched.front();
    if (!std::visit([&](const auto& which) { return write(which, batch); }, id)) break;
    written_through_ = touch;
    cluster_.is_touched.erase(id);
    cluster_.touched.pop_front();
  }
  in_flight_ = entries_of(batch) > 0;
  if (in_flight_) {
    timeline_.stamp(batch);
    return batch;
  }
  on_committed();
  return next_batch();
}

void BatchWriter::on_committed() {
  in_flight_ = false;
  timeline_.on_committed();
  durable_through_ = written_through_;
  for (const auto& effect : std::exchange(effects_, {})) effect();
}

bool BatchWriter::write(Singleton which, Batch& batch) {
  if (which == Singleton::ledger) {
    batch.records[std::string(kLedgerKey)] = pack(cluster_.ledger);
    effects_.emplace_back(
        [this, next_job = cluster_.ledger.next_job, usage = cluster_.ledger.usage] {
          cluster_.durable_next_job = next_job;
          cluster_.durable_usage = usage;
        });
  } else {
    cluster_.roster_due = std::numeric_limits<double>::infinity();
    roster_.write(cluster_, batch);
    const auto& changes = batch.files.at(std::string(kRosterChangesKey));
    const auto& written = changes ? changes : batch.files.at(std::string(kRosterKey));
    roster_at_ = cluster_.now + (static_cast<double>(written->size()) - kSmallRosterBytes) /
                                    kRosterBytesEachSecond;
  }
  return true;
}

bool BatchWriter::write(const JobId& id, Batch& batch) {
  Job* const job = find(cluster_.jobs, id);
  if (job == nullptr) return true;
  if (job->deleted) {
    if (write_released_followers(id, batch)) return false;
    return erase(*job, batch), true;
  }

  halt_if_broken(cluster_, *job);
  // This ends the term, and the next leader reads the row again.
  if (!job->next.progress.saved_row.is_sound()) throw WrongBits("the row of a job's save");
  LogChange change{.job = id, .append = job->log.unwritten(values_left_)};
  const Step logged = job->log.durable() + std::ssize(change.append);
  const JobRecord before = job->durable.value_or(JobRecord{});
  // A save, or the job's end, must never be durable before the rows that lead up to it.
  const bool whole = logged == job->log.end();
  if (whole) note_event(job->next, before.progress, cluster_.steady_date());
  const JobRecord& after = whole ? job->next : before;

  if (after.spec != before.spec) batch.files[key(kSpecPrefix, id)] = pack(*after.spec);
  if (after.attempt != before.attempt) batch.files[key(kAttemptPrefix, id)] = pack(*after.attempt);
  const auto changes =
      whole ? events_of_change(cluster_, before, after, logged) : std::vector<Event>();
  if (job->events_due <= cluster_.now || (!changes.empty() && !job->is_rebuild())) {
    batch.files[key(kEventsPrefix, id)] = pack(with_changes(job->events, changes));
    job->events_due = std::numeric_limits<double>::infinity();
  }
  if (after.progress != before.progress)
    batch.records[key(kProgressPrefix, id)] = pack(after.progress);
  if (after.first_row().step != before.first_row().step) change.saved = after.first_row().step;
  if (change.saved || !change.append.empty()) batch.logs.push_back(std::move(change));
  if (whole)
    for (const DatasetId& dataset : std::exchange(job->new_datasets, {})) write(dataset, batch);

  effects_.emplace_back([this, job, before, after, logged, changes] {
    job->durable = after;
    job->log.on_durable(logged, after.first_row().step);
    tell_changes(cluster_, *job, changes);
    on_durable(cluster_, *job, before);
    commit_ready_save(cluster_, *job);
  });
  return whole;
}

// The next leader would fail a job that was stored as waiting for one that is gone.
bool BatchWriter::write_released_followers(const JobId& id, Batch& batch) {
  bool has_any = false;
  for (const auto& [other, job] : cluster_.jobs) {
    if (job.deleted || !job.durable || job.durable->spec->after != id || job.spec().after == id)
      continue;
    has_any = true;
    // Those that this batch holds already are left as they are.
    if (has_room_for_a_job(batch) && !batch.files.contains(key(kSpecPrefix, other)))
      write(other, batch);
  }
  return has_any;
}

void BatchWriter::erase(Job& job, Batch& batch) {
  keep_unannounced(cluster_.ledger, job, cluster_.steady_date());
  write(Singleton::ledger, batch);  // it holds those, and the request's id
  batch.records[key(kProgressPrefix, job.id)] = std::nullopt;
  batch.files[key(kSpecPrefix, job.id)] = std::nullopt;
  batch.files[key(kAttemptPrefix, job.id)] = std::nullopt;
  batch.files[key(kEventsPrefix, job.id)] = std::nullopt;
  batch.logs.push_back({.job = job.id, .erase = true});
  effects_.emplace_back([this, id = job.id] {
    const JobSpec& spec = cluster_.jobs.at(id).spec();
    cluster_.submissions.erase({spec.user, spec.request_id});
    cluster_.jobs.erase(id);
    for (const auto& [dataset, unused] : cluster_.datasets) cluster_.loose.insert(dataset);
  });
}

bool BatchWriter::write(const DatasetId& id, Batch& batch) {
  Dataset* const dataset = find(cluster_.datasets, id);
  if (dataset == nullptr) {
    if (const bool* const is_given_up = find(cluster_.lost_datasets, id);
        is_given_up && *is_given_up) {
      batch.files[dataset_key(id)] = std::nullopt;
      effects_.emplace_back([this, id] { cluster_.lost_datasets.erase(id); });
    }
    return true;
  }
  if (dataset->deleted) {
    batch.files[dataset_key(id)] = std::nullopt;
    effects_.emplace_back([this, id] { forget(cluster_, id); });
    return true;
  }
  auto record = std::make_shared<const DatasetRecord>(dataset->next);
  batch.files[dataset_key(id)] = pack(*record);
  effects_.emplace_back([this, dataset, record] {
    on_durable(cluster_, *dataset, record);
    cluster_.unmeasured.push_back(record->manifest.id);
  });
  return true;
}

}  // namespace millrace::leader
