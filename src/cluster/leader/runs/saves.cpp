#include "cluster/leader/runs/saves.hpp"

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/eviction.hpp"
#include "cluster/leader/data/fallback.hpp"
#include "cluster/leader/data/joins.hpp"
#include "cluster/leader/data/save_places.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/save_interval.hpp"
#include "cluster/leader/jobs/timekeeping.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/stragglers.hpp"
#include "cluster/leader/machines/strikes.hpp"
#include "cluster/leader/rebuilds/rebuild.hpp"
#include "cluster/leader/rebuilds/rejoining.hpp"
#include "cluster/leader/runs/failures.hpp"
#include "cluster/leader/runs/placing.hpp"

namespace millrace::leader {
namespace {

constexpr double kLeastDelaySeconds = 10;
constexpr double kWorthNotingSeconds = 1;
constexpr double kLeastWaitForRoomSeconds = 5;
// Without a step for this long, a job would rather shrink. If only its saves are held up, or it
// would have to give up all its workers, it waits kPatienceWithDisks times as long.
constexpr double kRoomSeconds = 60;
// After this long the cluster is taken to have become smaller, and weaker saves commit.
constexpr double kLongestShortageSeconds = kPatienceWithDisks * kRoomSeconds;

// Null for a step whose save has committed or never will.
PendingSave* pending(const Cluster& cluster, Job& job, Step step) {
  if (step <= std::max(job.progress().saved(), job.progress().abandoned)) return nullptr;
  const auto [entry, is_new] = job.run->saves.try_emplace(step);
  if (is_new)
    entry->second = {
        .since = cluster.now, .placed_at = cluster.now, .begun_after = job.run->committed[0]};
  return &entry->second;
}

void take_result(Cluster& cluster, Job& job, Rank rank, const ProtectResult& result) {
  const DatasetId& id = result.dataset;
  const bool is_expected =
      (id.job == job.id && id.attempt == job.progress().attempt) ||
      (job.is_rebuild() && std::ranges::count(job.spec().rebuild->datasets, id) > 0);
  if (!is_expected || result.record.rank != rank) return;
  PendingSave* const save = pending(cluster, job, id.step);
  // An earlier placement may protect less, or name a machine that has been lost.
  if (save == nullptr || result.record.placement != job.placements[rank.value]) return;
  if (!result.error.empty()) {
    save->errors[rank][id.kind] = result.error;
    Worker& owner = *job.run->members[rank.value];
    note_failed_copies(cluster, owner, result);
    save->own_faults.erase(rank);
    if (result.culprit.empty() || result.culprit == owner.name()) save->own_faults.insert(rank);
    if (result.has_slipped && result.culprit == owner.name()) save->miscoded = rank;
    return;
  }
  save->errors[rank].erase(id.kind);
  if (save->errors[rank].empty()) save->errors.erase(rank);
  if (save->unwritten == rank) save->unwritten.reset();
  auto& shards = id.kind == DatasetKind::records ? save->records : save->shards;
  if (!shards.insert_or_assign(rank, result.record).second) return;
  job.run->advanced_at = save->last_safe_at = cluster.now;
  save->first_safe_at = std::min(save->first_safe_at, cluster.now);
  save->last_safe = rank;
  if (id.kind == DatasetKind::save) save->waits[result.slowest].push_back(result.seconds);
}

bool is_ready(const Job& job, Step step, const PendingSave& save) {
  const Index ranks = std::ssize(job.members());
  // Until every row has agreed, the old save is the only one known to lead to them.
  const Step needed = is_in_doubt(job) ? std::max(step, job.log.end()) : step;
  return save.notice && std::ssize(save.shards) == ranks &&
         std::ssize(save.records) == save.notice->count_shards_of_records(ranks) &&
         needed <= computed(job.next, job.log.end());
}

std::optional<Step> newest_ready_save(const Job& job) {
  std::optional<Step> newest;
  for (const auto& [step, save] : job.run->saves) {
    if (is_ready(job, step, save)) newest = step;
    if (!save.notice || save.notice->required()) break;
  }
  return newest;
}

DatasetRecord record_of(const Cluster& cluster, const Job& job, const PendingSave& save,
                        DatasetKind kind) {
  const bool is_save = kind == DatasetKind::save;
  const SaveNotice& notice = *save.notice;
  DatasetRecord record{.manifest = {{job.id, job.progress().attempt, notice.step, kind},
                                    is_save ? notice.header : *notice.records},
                       .kept = !is_save || notice.snapshot,
                       .release = job.run->members.front()->info().assignment_version};
  if (!is_save) record.follows = job.progress().saved();
  for (const auto& [rank, shard] : is_save ? save.shards : save.records)
    record.manifest.shards.push_back(shard);
  // A worker that is shown as drained must not be needed again.
  for (const NodeName& node : save.superseded)
    if (const Worker* const holder = find(cluster.workers, node); holder && !holder->record.drained)
      record.copies.add_former_holder(node);
  discount_restarted(cluster, record, save.begun_after);
  return record;
}

void commit(Cluster& cluster, Job& job, Step step) {
  LiveAttempt& run = *job.run;
  const PendingSave save = std::move(run.saves.at(step));
  run.saves.erase(run.saves.begin(), run.saves.upper_bound(step));
  run.save_trouble.clear();
  run.unwritable.reset();
  run.advanced_at = cluster.now;
  run.awaits_room_since.reset();
  run.patched = true;  // the next is placed by the room that is left
  job.setbacks = job.fruitless = 0;

  measure_disks(cluster, job, save);
  if (cluster.now - save.since > kWorthNotingSeconds)
    cluster.notes.push_back(
        fmt::format("job {}: the save of step {} took {:.1f} s; its first shard was safe after "
                    "{:.1f} s, and its last, on {}, after {:.1f} s",
                    job.id, step, cluster.now - save.since, save.first_safe_at - save.since,
                    job.members()[save.last_safe.value].name, save.last_safe_at - save.since));
  std::vector<DatasetRecord> made{record_of(cluster, job, save, DatasetKind::save)};
  if (save.notice->records) made.push_back(record_of(cluster, job, save, DatasetKind::records));
  run.committed = {run.committed[1], cluster.steady_date()};
  job.held_up_since.reset();
  cluster.touch(job.id);
  if (job.is_rebuild()) {
    take_piece(cluster, job, made);
    return take_rebuilt(cluster, job, std::move(made), save.notice->last);
  }

  for (DatasetRecord& record : made)
    job.new_datasets.push_back(add_dataset(cluster, std::move(record)).id());
  const Row& row = job.log.at(step);
  advance_save(cluster, job, job.new_datasets.front(), row);
  adopt_join(cluster, job);
  Progress& progress = job.progress();
  progress.met_error =
      save.notice->finished || save.notice->converged ? error_met_at(job, row) : std::nullopt;
  progress.seconds_per_step = job.seconds_per_step;
  if (step >= job.next.attempt->replay_to) progress.may_break = false;
  progress.last_hour = job.last_hour;
  progress.saved_date = cluster.date;
  progress.save_seconds = cluster.now - save.since;
  if (save.notice->last || is_complete(cluster, job))
    end_attempt(cluster, job,
                progress.life.stop() == Stop::none ? "it reached its end" : progress.cause);
}

std::string trouble_of(const Job& job, Rank rank, const std::string& error) {
  return fmt::format("{}: {}", job.members()[rank.value].name, error);
}

// A worker whose disk hangs reports no error. Its own trial of the disk tells that from a save that
// is merely slow, unless only the shard's file hangs, or the worker's build makes no trials.
std::optional<Rank> find_hung_rank(const Cluster& cluster, const Job& job,
                                   const PendingSave& save) {
  const bool is_overdue = cluster.now - std::max(save.placed_at, save.last_safe_at) >
                          kPatienceWithDisks * patience(job);
  for (Rank rank; rank.value < std::ssize(job.run->members); ++rank)
    if ((job.run->members[rank.value]->is_hung || (is_overdue && save.errors.empty())) &&
        !save.is_safe(rank))
      return rank;
  return std::nullopt;
}

bool waits_for_a_save(const Job& job) {
  return job.run->members[job.run->unwritable->value]->is_hung ||
         std::ranges::any_of(job.run->saves, [](const auto& entry) {
           return entry.second.notice && entry.second.notice->required();
         });
}

// How long a save that lacks room is given. A required one holds up the steps, so the job waits
// only for as long as it would take to compute its unsaved steps again, and a minute at most.
double seconds_to_wait_for_room(const Cluster& cluster, const Job& job, const PendingSave& save) {
  if (!save.notice->required()) return save.unwritten ? 0 : kLeastWaitForRoomSeconds;
  const double unsaved = cluster.steady_date() - job.run->committed[1] - (cluster.now - save.since);
  return std::clamp(unsaved, kLeastWaitForRoomSeconds, kRoomSeconds);
}

// If every disk is full they all stay holders, since room often returns to all at once. A required
// save whose own shards fit does without them after a last wait, in which room that has just been
// made can show. Returns whether that is under way.
bool turns_from_full_disks(const Cluster& cluster, LiveAttempt& run, PendingSave& save) {
  const auto is_filled = [&](const StorageNode& node) {
    return is_full(cluster.workers.at(node.name));
  };
  if (!save.notice->required() || save.unwritten || save.shuns_full_disks ||
      !std::ranges::all_of(cluster.storage, is_filled)) {
    save.refused_since.reset();
    return false;
  }
  save.refused_since = save.refused_since.value_or(cluster.now);
  save.shuns_full_disks = cluster.now - *save.refused_since >= kLeastWaitForRoomSeconds;
  if (save.shuns_full_disks) run.placed_as_of = -1;
  return true;
}

void abandon_oldest_save(Cluster& cluster, Job& job) {
  job.progress().abandoned = job.run->saves.begin()->first;
  job.run->saves.erase(job.run->saves.begin());
  cluster.touch(job.id);
}

// From now on the job leaves that rank's worker as soon as it can do without it.
void name_unwritable(const Cluster& cluster, LiveAttempt& run, Rank rank, double since) {
  if (!run.unwritable) run.unwritable_since = since;
  run.unwritable = rank;
  run.unwritable_at = cluster.now;
}

std::optional<Rank> find_cut_off_rank(const Cluster& cluster, const LiveAttempt& run) {
  for (Rank rank; rank.value < std::ssize(run.members); ++rank)
    if (is_cut_off(cluster, *run.members[rank.value])) return rank;
  return std::nullopt;
}

// While a shortage of holders may pass, a routine save that is weaker than the last is dropped. A
// required one is tried again only for as long as another worker might do better.
bool puts_off_weak_save(Cluster& cluster, Job& job, Step step) {
  if (!would_weaken(cluster, job)) return false;
  LiveAttempt& run = *job.run;
  job.held_up_since = job.held_up_since.value_or(cluster.now);
  const double waited = cluster.now - *job.held_up_since;
  if (waited > kLongestShortageSeconds) return false;
  const bool required = run.saves.at(step).notice->required();
  const std::optional<Rank> cut_off = find_cut_off_rank(cluster, run);
  if (required && (!cut_off || run.unwritable || must_move(job) || !job.life().is_active()))
    return false;
  if (cut_off && waited > patience(job)) {
    name_unwritable(cluster, run, *cut_off, *job.held_up_since);
    run.save_trouble = fmt::format("the save of step {} failed on {}", step,
                                   trouble_of(job, *cut_off, "it cannot reach most other workers"));
    cluster.reschedule = true;
  }
  for (Worker* const member : run.members) retry_holders(cluster, *member);
  while (!required && run.saves.contains(step)) abandon_oldest_save(cluster, job);
  return true;
}

}  // namespace

void take_save_report(Cluster& cluster, Job& job, const AttemptReport& report) {
  const Step settled = std::max(job.durable->progress.saved(), job.durable->progress.abandoned);
  if (report.rank == Rank(0) && (report.notices.empty() || report.notices.front().step > settled))
    job.run->heeded_at = cluster.now;
  if (report.rank == Rank(0))
    for (const SaveNotice& notice : report.notices)
      if (PendingSave* const save = pending(cluster, job, notice.step); save && !save->notice)
        save->notice = notice;
  if (const auto& timing = report.status.timed_save; timing && take_timing(job, *timing))
    count_save(job, *timing);
  for (const ProtectResult& result : report.shards) {
    take_result(cluster, job, report.rank, result);
    take_slip(cluster, *job.run->members[report.rank.value], result);
  }
  if (report.status.save_error.empty()) {
    if (job.run->statuses[report.rank.value].save_error.empty()) return;
    // It has written a shard again.
    if (job.run->unwritable == report.rank) job.run->unwritable.reset();
    if (PendingSave* const save =
            find(job.run->saves, job.run->statuses[report.rank.value].save_error_step)) {
      save->errors.erase(report.rank);
      if (save->unwritten == report.rank) save->unwritten.reset();
    }
    return;
  }
  if (PendingSave* const save = pending(cluster, job, report.status.save_error_step)) {
    save->errors[report.rank][DatasetKind::save] = report.status.save_error;
    save->unwritten = report.rank;
  }
}

void commit_ready_save(Cluster& cluster, Job& job) {
  // One save a batch keeps a job's entries few enough to commit together.
  if (!job.run || !job.new_datasets.empty() || !newest_ready_save(job)) return;
  // This takes time in proportion to the job, so it must not be done for each heartbeat.
  place_saves(cluster, job);
  const std::optional<Step> newest = newest_ready_save(job);
  if (newest && !puts_off_weak_save(cluster, job, *newest)) commit(cluster, job, *newest);
}

void watch_saves(Cluster& cluster, Job& job) {
  LiveAttempt& run = *job.run;
  if (run.saves.empty()) return;
  auto& [step, save] = *run.saves.begin();
  const double waited = cluster.now - save.since;
  if (!save.notice) return;
  const std::optional<Rank> hung = find_hung_rank(cluster, job, save);
  if (!hung && save.errors.empty()) return;
  const bool is_miscoded = save.miscoded && save.errors.contains(*save.miscoded);
  const Rank rank = hung          ? *hung
                    : is_miscoded ? *save.miscoded
                                  : save.unwritten.value_or(save.errors.begin()->first);
  const std::string error =
      hung ? "its disk does not answer" : save.errors.at(rank).begin()->second;
  // A later save would only hang behind it, if the solver could even begin one.
  const bool required = save.notice->required() || hung;
  const bool lacks_room = hung || save.unwritten || is_full(*run.members[rank.value]);
  // Failures of holders are not the owner's, while there are others to try.
  if (lacks_room ? waited < seconds_to_wait_for_room(cluster, job, save)
                 : !is_miscoded && cluster.now - save.placed_at < patience(job))
    return;

  job.held_up_since = job.held_up_since.value_or(save.since);
  if (lacks_room && is_filled_by_copies(*run.members[rank.value], run.estimate.save_disk_bytes)) {
    make_room(cluster, [&] {
      return std::ranges::all_of(run.members, [&](const Worker* member) {
        return room_on(*member, WriteClass::save) >= run.estimate.save_disk_bytes;
      });
    });
    make_room_for_saves(cluster, job);
  }
  if (!hung && !save.unwritten && run.awaits_room_until) return;
  if (!hung && turns_from_full_disks(cluster, run, save)) return;
  if (required || !run.save_trouble.empty()) name_unwritable(cluster, run, rank, save.since);
  run.save_trouble =
      fmt::format("the save of step {} failed on {}", step, trouble_of(job, rank, error));
  // On a disk that takes other files, a shard that still fails has been lost.
  const bool is_gone = !lacks_room && save.own_faults.contains(rank);
  if (!required) {
    abandon_oldest_save(cluster, job);
  } else if (is_gone || !job.life().is_active() || job.next.attempt->takeover ||
             waited > kPatienceWithDisks * (lacks_room ? kRoomSeconds : patience(job))) {
    give_up_on_saves(cluster, job);
  }
}

bool holds_up_a_save(const Cluster& cluster, const Worker& worker) {
  const Job* const job = worker.claim ? find(cluster.jobs, worker.claim->id.job) : nullptr;
  if (job == nullptr || !job->run || job->run->saves.empty()) return false;
  const PendingSave& save = job->run->saves.begin()->second;
  const bool is_late =
      cluster.now - save.since > kLeastWaitForRoomSeconds + job->run->estimate.seconds_per_save;
  return std::ranges::any_of(worker.claim->ranks, [&](Rank rank) {
    return !save.is_safe(rank) && (is_late || save.own_faults.contains(rank));
  });
}

bool has_room_again(const Job& job) {
  const Worker& member = *job.run->members[job.run->unwritable->value];
  return !is_full(member) && member.disk_changed_at > job.run->unwritable_at;
}

bool is_worth_shrinking_to_save(const Cluster& cluster, const Job& job) {
  return cluster.now - job.run->unwritable_since >
         kRoomSeconds * (waits_for_a_save(job) ? 1 : kPatienceWithDisks);
}

void give_up_on_saves(Cluster& cluster, Job& job) {
  const std::string cause = job.run->save_trouble;
  blame(cluster, *job.run->members[job.run->unwritable->value], cause);
  fail_attempt(cluster, job, cause);
}

std::optional<std::string> save_delay(const Cluster& cluster, const Job& job) {
  const LiveAttempt& run = *job.run;
  if (!run.save_trouble.empty()) return run.save_trouble;
  if (job.held_up_since && would_weaken(cluster, job))
    return fmt::format(
        "its saves have been put off for {:.0f} s, since they would be less well protected than "
        "the last while workers are full, away or out of reach; `millrace nodes` says which",
        cluster.now - *job.held_up_since);
  if (run.saves.empty()) return std::nullopt;
  const auto& [step, save] = *run.saves.begin();
  if (!save.errors.empty()) {
    const auto& [rank, error] = *save.errors.begin();
    return fmt::format("the save of step {} is held up on {}", step,
                       trouble_of(job, rank, error.begin()->second));
  }
  const double seconds = cluster.now - save.since;
  if (seconds < kLeastDelaySeconds + 2 * run.estimate.seconds_per_save) return std::nullopt;
  std::set<NodeName> late;
  for (Rank rank; rank.value < std::ssize(job.members()); ++rank)
    if (!save.shards.contains(rank)) late.insert(job.members()[rank.value].name);
  return fmt::format("the save of step {} has taken {:.0f} s so far{}{}", step, seconds,
                     late.empty() ? "" : ", and waits for ", list_of(late));
}

}  // namespace millrace::leader
