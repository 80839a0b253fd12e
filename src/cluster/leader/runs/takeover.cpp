#include "cluster/leader/runs/takeover.hpp"

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/data/floors.hpp"
#include "cluster/leader/data/save_places.hpp"
#include "cluster/leader/jobs/timekeeping.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/runs/failures.hpp"
#include "cluster/leader/state/events.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

// A successor also breaks when a member fails, which the members' own reports explain better.
constexpr double kHearingSeconds = 3;
// A worker that is told to end stays for 80 s, and its job must still have the time to save.
constexpr double kLongestWaitOfALeaverSeconds = 20;
constexpr std::size_t kMostRemembered = 100;

void change_attempt(Cluster& cluster, Job& job, const std::function<void(AttemptRecord&)>& change) {
  AttemptRecord attempt = *job.next.attempt;
  change(attempt);
  job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
  cluster.touch(job.id);
  cluster.reschedule = true;
}

void drop(Cluster& cluster, Job& job, const std::string& why) {
  tell(cluster, job, "machine", fmt::format("the takeover is called off: {}", why));
  change_attempt(cluster, job, [](AttemptRecord& attempt) { attempt.takeover.reset(); });
  job.run->called_off = why;
  const auto furthest = std::ranges::max_element(job.run->statuses, {}, &SolverStatus::takeover);
  check_takeover_of(cluster, job, *furthest);
}

void blame_and_drop(Cluster& cluster, Job& job, const Member& successor, const std::string& fault) {
  blame(cluster, cluster.workers.at(successor.name), fault);
  drop(cluster, job, fmt::format("{} could not take over: {}", successor.name, fault));
}

void complete(Cluster& cluster, Job& job, Step step) {
  LiveAttempt& run = *job.run;
  const PlannedTakeover plan = *plan_in(job.next);
  PauseTimes longest;
  TakeoverSummary summary{job.progress().attempt, cluster.date, step, {}, {}, plan.cause};
  bool had_notice = false;
  for (const auto& [rank, successor] : plan.successors) {
    Worker& worker = cluster.workers.at(successor.name);
    Worker& predecessor = *std::exchange(run.members[rank.value], &worker);
    claim(worker, predecessor.claim->id, rank);
    predecessor.claim->ranks.erase(rank);
    if (predecessor.claim->ranks.empty()) predecessor.claim.reset();
    had_notice = had_notice || predecessor.leaving;
    if (plan.is_for_speed) remember_as_it_left(cluster, predecessor);
    run.statuses[rank.value] = run.successors.at(rank);
    run.jammed_since.erase(rank);
    run.quiet_peers.erase(rank);
    job.placements[rank.value] = {.owner = worker.name()};
    summary.came.insert(worker.name());
    summary.went.insert(predecessor.name());
    const PauseTimes& pause = run.successors.at(rank).pause;
    if (pause.standstill() >= longest.standstill()) longest = pause;
  }
  summary.seconds = longest.standstill();
  change_attempt(cluster, job, [&](AttemptRecord& attempt) {
    for (const auto& [rank, successor] : plan.successors) attempt.members[rank.value] = successor;
    attempt.history.back().workers = std::ssize(std::set(run.members.begin(), run.members.end()));
    attempt.takeover.reset();
    std::vector<TakeoverSummary>& past = attempt.past_takeovers;
    if (past.size() == kMostRemembered) past.erase(past.begin());
    past.push_back(summary);
  });
  if (plan.is_for_speed) charge_pause(cluster, job, summary.seconds);
  if (had_notice) count_loss(job, summary.seconds);
  run.takeovers_done = job.next.attempt->takeovers;
  run.saving_in_sight = 0;
  run.unwritable.reset();
  run.advanced_at = run.heeded_at = cluster.now;
  run.placed_as_of = -1;
  place_saves(cluster, job);
  tell(cluster, job, "machine",
       fmt::format(
           "{} took over from {} at step {}, in {:.2f} s: settling {:.2f} s, copying {:.2f} "
           "s, waiting {:.2f} s; the job stepped on for {:.1f} s meanwhile, and lost {:.2f} "
           "s of that",
           list_of(summary.came), list_of(summary.went), step, summary.seconds, longest.settling,
           longest.copying, longest.peers, longest.shadowed, longest.slowed));
}

// Whether the job's last save would keep full protection if every worker that is ending went now.
bool is_safe_without_leavers(const Cluster& cluster, const Job& job) {
  const std::optional<DatasetId>& id = job.progress().save;
  const Dataset* const save = id ? find(cluster.datasets, *id) : nullptr;
  if (save == nullptr) return false;
  std::vector<Placement> placements;
  for (const ShardRecord& shard : save->next.manifest.shards)
    placements.push_back(only_where(shard.placement, [&](const NodeName& node) {
      return save->next.copies.counts(shard.rank, node);
    }));
  const auto stays = [](const Worker& worker) { return worker.up() && !worker.leaving; };
  return protection_of(placements, nodes_where(cluster, stays)) >= kFullProtection;
}

bool must_save_now(const Cluster& cluster, const Job& job) {
  return std::ranges::any_of(job.run->members, [&](const Worker* member) {
    return member->leaving && cluster.now - member->leaving_since > kLongestWaitOfALeaverSeconds;
  });
}

bool is_ready(const Job& job, const Worker& successor, const SolverStatus* status) {
  return status != nullptr && status->is_ready &&
         floor_for_a_rank(job, successor) == FloorState::held;
}

// Why a successor will never step, if it will not.
std::optional<std::string> fault_of(const Cluster& cluster, const Job& job, Rank rank) {
  const PlannedTakeover& plan = *plan_in(job.next);
  const Worker& worker = cluster.workers.at(plan.successors.at(rank).name);
  if (worker.record.down) return worker.note;
  if (worker.heard && worker.info().boot_id != plan.successors.at(rank).boot_id)
    return "it restarted";
  const SolverStatus* const status = find(job.run->successors, rank);
  if (status != nullptr && status->phase > SolverPhase::done && !status->first_step &&
      (status->phase != SolverPhase::broken || !plan.ordered ||
       cluster.now - job.run->successor_changed_at > kHearingSeconds))
    return status->reason;
  if (!plan.ordered && (is_full(worker) || floor_for_a_rank(job, worker) == FloorState::lacking))
    return "its disk is full";
  if (!plan.ordered && !is_ready(job, worker, status) &&
      cluster.now - job.run->successor_changed_at > patience(job))
    return "it did not get ready in time";
  return std::nullopt;
}

}  // namespace

bool plan_takeover(Cluster& cluster, Job& job, const Crew& crew, const std::string& cause,
                   bool is_for_speed) {
  const AttemptRecord& present = *job.next.attempt;
  const LiveAttempt& run = *job.run;
  if (crew.layout != present.layout || !run.save_trouble.empty() || must_save_now(cluster, job) ||
      job.spec().revision != present.revision ||
      std::ranges::any_of(run.statuses, [](const SolverStatus& status) {
        return status.phase != SolverPhase::stepping;
      }))
    return false;
  PlannedTakeover plan{.cause = cause, .is_for_speed = is_for_speed};
  bool has_notice = false;
  for (Rank rank; rank.value < crew.layout.ranks(); ++rank) {
    const Worker* const worker = crew.workers[rank.value];
    const Worker* const predecessor = run.members[rank.value];
    if (worker == predecessor) continue;
    plan.successors[rank] = {worker->name(), worker->info().boot_id, worker->info().mesh,
                             present.takeovers + 1};
    // A drained worker stays until its copies have been rebuilt, and one with notice while it can.
    plan.then_saves = plan.then_saves || (predecessor->leaving && !predecessor->is_doomed());
    has_notice = has_notice || predecessor->leaving;
  }
  if (has_notice && !is_safe_without_leavers(cluster, job)) plan.then_saves = true;
  if (plan.successors.empty()) return false;

  tell(cluster, job, "machine", cause);
  change_attempt(cluster, job, [&](AttemptRecord& attempt) {
    ++attempt.takeovers;
    attempt.takeover = std::move(plan);
  });
  adopt_takeover(cluster, job);
  hurry_floors(cluster);
  return true;
}

void take_successor_report(Cluster& cluster, const Worker& worker, const AttemptReport& report) {
  Job* const job = find(cluster.jobs, worker.takeover_in);
  const PlannedTakeover* const plan = job != nullptr && job->run ? plan_in(job->next) : nullptr;
  const Member* const successor = plan != nullptr ? find(plan->successors, report.rank) : nullptr;
  if (successor == nullptr || !is_member(*successor, worker) ||
      report.id != AttemptId{job->id, job->progress().attempt} ||
      report.joined != job->next.attempt->takeovers)
    return;
  SolverStatus& known = job->run->successors[report.rank];
  if (report.status.phase != known.phase) job->run->successor_changed_at = cluster.now;
  known = report.status;
  watch_takeover(cluster, *job);
}

void watch_takeover(Cluster& cluster, Job& job) {
  const PlannedTakeover* const plan = plan_in(job.next);
  if (plan == nullptr) return;
  if (const auto [number, lost] = job.run->statuses.front().called_off;
      number == job.next.attempt->takeovers) {
    const Member* const successor = lost ? find(plan->successors, *lost) : nullptr;
    if (successor == nullptr) return drop(cluster, job, "the job is stopping");
    return blame_and_drop(cluster, job, *successor,
                          fault_of(cluster, job, *lost).value_or("the ranks lost touch with it"));
  }
  std::size_t ready = 0, stepping = 0;
  Step first_step;
  for (const auto& [rank, successor] : plan->successors) {
    if (const std::optional<std::string> fault = fault_of(cluster, job, rank))
      return blame_and_drop(cluster, job, successor, *fault);
    const SolverStatus* const status = find(job.run->successors, rank);
    if (status == nullptr) continue;
    if (is_ready(job, cluster.workers.at(successor.name), status)) ++ready;
    if (status->first_step) ++stepping;
    first_step = status->first_step.value_or(first_step);
  }

  if (plan->ordered) {
    // The old rank 0 alone has the rows up to that step.
    if (stepping == plan->successors.size() &&
        (!plan->successors.contains(Rank(0)) || computed(job.next, job.log.end()) >= first_step))
      complete(cluster, job, first_step);
  } else if (is_due_to_stop(job.next)) {
    drop(cluster, job, "the job is stopping");
  } else if (must_save_now(cluster, job)) {
    drop(cluster, job, "a worker that is being stopped cannot wait longer");
  } else if (ready == plan->successors.size()) {
    change_attempt(cluster, job, [](AttemptRecord& attempt) { attempt.takeover->ordered = true; });
  }
}

void check_takeover_of(Cluster& cluster, Job& job, const SolverStatus& member) {
  const bool is_planned = plan_in(job.next) && member.takeover == job.next.attempt->takeovers;
  if (member.takeover > job.run->takeovers_done && !is_planned)
    fail_attempt(cluster, job, std::string(job.run->called_off));
}

}  // namespace millrace::leader
