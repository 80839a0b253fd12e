#include "cluster/leader/jobs/attempts.hpp"

#include <cmath>

#include "analysis/statistics/summary.hpp"
#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/floors.hpp"
#include "cluster/leader/data/save_places.hpp"
#include "cluster/leader/jobs/convictions.hpp"
#include "cluster/leader/jobs/recipes.hpp"
#include "cluster/leader/jobs/save_interval.hpp"
#include "cluster/leader/jobs/timekeeping.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

constexpr std::size_t kLongestHistory = 100;
constexpr std::size_t kMostBeforeHistory = 4900;
constexpr std::size_t kMostLineages = 1000;
constexpr double kLongestBackoffSeconds = 30;
constexpr Index kFailuresShownAsPause = 3;
constexpr Index kFailuresToPauseUnsaved = 3;

template <class T>
void append_bounded(std::vector<T>& list, T entry, std::size_t most) {
  list.push_back(std::move(entry));
  if (list.size() > most) list.erase(list.begin());
}

void open_run(Cluster& cluster, Job& job) {
  const AttemptRecord& attempt = *job.next.attempt;
  LiveAttempt& run = job.run.emplace();
  run.estimate = estimate(job.spec().settings, attempt.layout, cluster.machine);
  run.began = run.advanced_at = run.heeded_at = cluster.now;
  run.committed.fill(attempt.began);
  run.statuses.resize(attempt.members.size());
  for (Rank rank; rank.value < attempt.layout.ranks(); ++rank) {
    const NodeName& name = attempt.members[rank.value].name;
    Worker& worker = cluster.workers[name];
    // The stored roster can be older than the attempt.
    worker.record.info.name = name;
    worker.record.down = false;
    claim(worker, {job.id, job.progress().attempt}, rank);
    worker.idle = false;
    worker.reserved_until = kLongAgo;
    run.members.push_back(&worker);
  }
  adopt_takeover(cluster, job);
  job.placements.clear();
  place_saves(cluster, job);
}

// Keeps other jobs off the workers of one that is about to start again.
void reserve_members(Cluster& cluster, const Job& job) {
  if (!job.next.attempt || !job.life().has_workers()) return;
  for (const Member& member : job.members()) {
    if (Worker* const worker = find(cluster.workers, member.name)) {
      worker->reserved_for = job.id;
      worker->reserved_until = job.stopped_at + kBriefWaitSeconds + kHeartbeatSeconds;
    }
  }
}

void release_members(Cluster& cluster, const Job& job, const JobRecord& ended) {
  for (const Member& member : ended.attempt->members) {
    Worker* const worker = find(cluster.workers, member.name);  // it may have been removed
    if (!worker || !worker->claim || worker->claim->id != AttemptId{job.id, ended.progress.attempt})
      continue;
    worker->claim.reset();
    cluster.to_order.insert(member.name);
  }
}

// An earlier release did not allow for rounding. If its save falls just short of the end, the
// output that is due there has yet to be made.
bool has_saved_its_end(const Cluster& cluster, const Job& job) {
  const Row& row = job.progress().saved_row;
  const TimeSettings& end = job.spec().settings.time;
  if (end.reached_exactly(row.step, row.time)) return true;
  if (!end.reached(row.step, row.time)) return false;
  const Dataset* const save = find(cluster.datasets, *job.progress().save);
  const Bytes* const observed =
      save != nullptr ? find(save->next.manifest.header.scalars, std::string("observers"))
                      : nullptr;
  return observed == nullptr || ObservedSummary::says_rounded(*observed);
}

void close_run(Cluster& cluster, Job& job, const std::string& cause) {
  note_end_of_attempt(cluster, job);
  job.progress().cause = cause.substr(0, kLongestReason);
  if (job.run && job.run->seconds_measured > 0) cluster.touch(Singleton::roster);  // speeds
  if (job.run && job.run->first_row_at) job.last_row_at = job.run->last_row_at;
  job.unpaid_since.reset();
  job.progress().last_hour = job.last_hour;
  job.run.reset();
  job.stopped_at = cluster.now;
  become(cluster, job, job.life().stopped());
}

}  // namespace

void become(Cluster& cluster, Job& job, Life life) {
  if (job.life().is_final() || job.life() == life) return;
  if (job.life().has_workers() || !job.life().is_active()) job.fitted_at = kLongAgo;
  job.progress().life = std::move(life);
  cluster.touch(job.id);
  cluster.reschedule = true;
}

void block(Cluster& cluster, Job& job, const std::string& reason) {
  become(cluster, job, job.life().blocked(reason));
}

void start_attempt(Cluster& cluster, Job& job, const Crew& crew, Debts debts) {
  Progress& progress = job.progress();
  AttemptRecord attempt = job.next.attempt ? *job.next.attempt : AttemptRecord{};
  const Arithmetic arithmetic = crew.workers.front()->arithmetic();
  const Author author{crew.layout, arithmetic};
  const Author before = job.next.attempt ? author_of(job) : Author{};
  if (is_on_trial(job)) {
    attempt.lineages.pop_back();
    if (progress.departed && attempt.layout == before.layout) attempt.refuted = attempt.arithmetic;
  } else {
    attempt.refuted.reset();
  }
  attempt.agreed =
      author == Author{attempt.layout, attempt.arithmetic} ? agreed_on_trial(job) : Step();
  const bool follows_break = progress.gap() && !attempt.lineages.empty() &&
                             progress.gap()->step >= attempt.lineages.back().first_step;
  if (author != before || follows_break) {
    const Index number = attempt.lineages.empty() ? 1 : attempt.lineages.back().lineage + 1;
    append_bounded(attempt.lineages,
                   {number, job.log.end() + 1, crew.layout.id(), arithmetic.build}, kMostLineages);
    job.seconds_per_step = 0;
    job.pace = {};
  }
  attempt.shown_by =
      author != before && has_unsaved_steps(job) ? std::optional(before) : std::nullopt;
  if (!has_unsaved_steps(job)) attempt.shown_with.reset();
  attempt.until.reset();
  const bool only_catches_up = crew.only_catches_up || attempt.shown_with;
  if (job.move && job.move->is_for_speed && crew.layout != attempt.layout)
    progress.shrank_at = {progress.shrank_at[1], cluster.steady_date()};
  if (attempt.layout != crew.layout) progress.save_timings.clear();
  attempt.layout = crew.layout;
  attempt.arithmetic = arithmetic;
  attempt.members.clear();
  for (const Worker* worker : crew.workers)
    attempt.members.push_back({worker->name(), worker->info().boot_id, worker->info().mesh});
  attempt.began = cluster.steady_date();
  attempt.revision = job.spec().revision;
  const TimeSettings& time = job.spec().settings.time;
  attempt.end = {time.end_time, time.steps, time.until_converged};
  attempt.from = progress.saved();
  attempt.replay_to = job.log.end();
  attempt.passed = std::move(debts.passed);
  attempt.lenders = std::move(debts.lenders);
  attempt.losers = std::move(debts.losers);
  attempt.own_workers = debts.own_workers;
  attempt.is_for_a_pause = job.life().is_pausing();
  attempt.takeovers = 0;
  attempt.takeover.reset();
  add_recipe(attempt, job, sizes_to_repeat(attempt, progress, job.log));

  ++progress.attempt;
  if (!crew.only_catches_up || crew.layout.ranks() >= job.spec().fewest)
    progress.ticket = {progress.attempt, progress.ticket.asked};
  progress.verified = progress.resumes_after();
  progress.departed.reset();
  progress.abandoned = Step{};
  progress.started = progress.started.value_or(cluster.date);
  if (attempt.history.size() >= kLongestHistory)
    append_bounded(attempt.before_history, {attempt.history[0].date, attempt.history[0].from_step},
                   kMostBeforeHistory);
  append_bounded(attempt.history,
                 {progress.attempt, cluster.date, attempt.from,
                  std::ssize(std::unordered_set(crew.workers.begin(), crew.workers.end())),
                  crew.layout.id(), attempt.lineages.back().lineage, progress.cause},
                 kLongestHistory);
  job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
  if (const auto move = std::exchange(job.move, std::nullopt);
      move && move->is_for_speed && job.life().has_workers())
    job.unpaid_since = job.stopped_at - progress.save_seconds;
  if (progress.attempt == Attempt(1)) job.layouts.clear();  // its scheme is now fixed
  Life life = job.life().started();
  // After a failure it counts as running only once it computes again.
  if (job.setbacks == 0)
    life = life.explained(Trouble::none, "");
  else if (job.fruitless < kFailuresShownAsPause)
    life = life.explained(Trouble::interrupted, progress.cause);
  become(cluster, job, only_catches_up || life.is_pausing() ? life.stopping(Stop::restart) : life);
  // The next attempt follows from this one's planned end, not from the loss a second time.
  if (only_catches_up) progress.cause = "it has caught up with the steps that it had shown";
  open_run(cluster, job);
  hurry_floors(cluster);
}

void adopt(Cluster& cluster, Job& job) {
  job.last_hour = job.progress().last_hour;
  if (job.life().is_live()) {
    open_run(cluster, job);
    job.run->has_told_pause = true;
    return;
  }
  job.stopped_at = cluster.now;
  reserve_members(cluster, job);
  // A long queue is fitted to a large cluster little by little.
  job.capacity = full_count(job);
  if (job.life().is(Phase::queued)) job.fitted_at = cluster.now;
}

void stop_at_save(Cluster& cluster, Job& job, Stop stop, const std::string& cause) {
  Progress& progress = job.progress();
  become(cluster, job, job.life().stopping(stop));
  progress.cause = cause;
  cluster.touch(job.id);
  const Step reached = computed(job.next, job.log.end());
  // A further save would cut the records that a rebuild is making at another step.
  const bool has_nothing_to_keep =
      job.is_rebuild() ||
      (progress.saved() == job.next.attempt->from && reached == progress.resumes_after()) ||
      (is_on_trial(job) && reached < job.log.end());
  if (has_nothing_to_keep && is_due_to_stop(job.next)) return end_attempt(cluster, job, cause);
  become(cluster, job, job.life().explained("stopping at the next save: " + cause));
}

bool is_due_to_stop(const JobRecord& record) {
  const Progress& progress = record.progress;
  return progress.life.stop() != Stop::none &&
         (progress.verified >= record.attempt->replay_to || progress.life.stop() == Stop::yield ||
          record.spec->revision != record.attempt->revision);
}

void end_attempt(Cluster& cluster, Job& job, const std::string& cause) {
  const bool yields = job.life().stop() == Stop::yield;
  close_run(cluster, job, cause);
  if (is_complete(cluster, job)) {
    halt(cluster, job, Phase::finished, reason_for_finish(job));
  } else if (job.life().is_pausing()) {
    if (job.setbacks < kFailuresToPauseUnsaved)
      pause_once_saved(cluster, job);
    else
      pause_at_once(cluster, job);
  } else if (yields) {
    become(cluster, job, job.life().queued(cause));
  } else {
    become(cluster, job,
           job.life().explained(job.setbacks > 0 ? Trouble::interrupted : Trouble::none, cause));
  }
}

void fail_attempt(Cluster& cluster, Job& job, const std::string& cause) {
  count_failure(cluster, job);
  count_standstill(cluster, job);
  ++job.setbacks;
  if (job.fruitless == 0) job.crashes = 0;
  job.move.reset();
  end_attempt(cluster, job, cause);
  if (!job.life().is_active() || ++job.fruitless == 1) return;
  job.retry_at = cluster.now + std::min(std::exp2(static_cast<double>(job.fruitless - 2)),
                                        kLongestBackoffSeconds);
  if (job.fruitless >= kFailuresShownAsPause)
    block(cluster, job, fmt::format("{}; it will be tried again", cause));
}

void halt(Cluster& cluster, Job& job, Phase how, const std::string& reason) {
  if (job.life().is_live()) close_run(cluster, job, reason);
  job.progress().ticket = {job.progress().attempt};
  become(cluster, job, job.life().halted(how, reason, cluster.date));
}

bool is_complete(const Cluster& cluster, const Job& job) {
  const Progress& progress = job.progress();
  const TimeSettings& end = job.spec().settings.time;
  return progress.save && progress.saved() == job.log.end() &&
         (has_saved_its_end(cluster, job) ||
          (progress.met_error && end.until_converged >= progress.met_error));
}

std::optional<double> error_met_at(const Job& job, const Row& row) {
  const AttemptRecord& attempt = *job.next.attempt;
  TimeSettings time = job.spec().settings.time;
  if (attempt.end)
    time = {.end_time = attempt.end->end_time,
            .steps = attempt.end->steps,
            .until_converged = attempt.end->until_converged};
  else if (attempt.revision != job.spec().revision)
    return std::nullopt;
  return time.reached(row.step, row.time) ? std::nullopt : time.until_converged;
}

std::string reason_for_finish(const Job& job) {
  const Progress& progress = job.progress();
  return job.spec().settings.time.reached(progress.saved(), progress.saved_row.time)
             ? ""
             : "its statistics converged before its end, as until_converged asks";
}

void on_durable(Cluster& cluster, Job& job, const JobRecord& before) {
  const JobRecord& after = *job.durable;
  const bool same_attempt = after.progress.attempt == before.progress.attempt;
  if (after.progress.life.is_live()) {
    for (const Member& member : after.attempt->members) {
      cluster.to_order.insert(member.name);
      if (same_attempt) break;  // only rank 0 acts on directives
    }
  } else if (after.attempt && (before.progress.life.is_live() || !same_attempt)) {
    release_members(cluster, job, after);
    reserve_members(cluster, job);
  }
  order_takeover(cluster, job, before);
  if (!after.progress.life.is_live()) cluster.reschedule = true;
  if (!before.spec) return;
  for (const SavePoint& point : before.progress.save_points())
    if (const std::optional<DatasetId>& old = point.save ? point.save : before.spec->start;
        old && !may_begin_at(after, *old))
      cluster.loose.insert(*old);
}

void pause_once_saved(Cluster& cluster, Job& job) {
  if (!has_unsaved_steps(job)) return pause_at_once(cluster, job);
  job.retry_at = kLongAgo;
  if (!job.life().has_workers()) job.stopped_at = cluster.now;  // its brief wait for them begins
  become(cluster, job,
         job.life().stopped().explained(Trouble::interrupted,
                                        "it pauses once the steps that were shown are saved"));
}

void pause_at_once(Cluster& cluster, Job& job) {
  std::string reason = "paused on request";
  if (has_unsaved_steps(job))
    reason += fmt::format(", with steps {} to {} shown but not saved",
                          job.progress().resumes_after() + 1, job.log.end());
  halt(cluster, job, Phase::halted, reason);
}

}  // namespace millrace::leader
