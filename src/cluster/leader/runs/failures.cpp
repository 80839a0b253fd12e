#include "cluster/leader/runs/failures.hpp"

#include <algorithm>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/floors.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/jobs/convictions.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/strikes.hpp"
#include "cluster/leader/runs/departures.hpp"
#include "cluster/leader/runs/inquiry.hpp"
#include "cluster/leader/runs/quiet_members.hpp"

namespace millrace::leader {
namespace {

// For the other ranks' accounts of a failure to arrive.
constexpr double kHearingSeconds = 1;
// For rank 0 to hand in the rows before a blow-up.
constexpr double kLastRowsSeconds = 5;
constexpr double kDeafSeconds = kSearchSeconds + 5;
constexpr Index kCrashesToFail = 8;
constexpr double kUnreadableRetrySeconds = 30;
constexpr const char* kLostLinks = "other workers lost their links to it";

Worker& worker_at(Cluster& cluster, const Job& job, Rank rank) {
  return cluster.workers.at(job.members()[rank.value].name);
}

std::optional<Rank> first_in(const LiveAttempt& run, SolverPhase phase) {
  for (Rank rank; rank.value < std::ssize(run.statuses); ++rank)
    if (run.statuses[rank.value].phase == phase) return rank;
  return std::nullopt;
}

void end_in_crash(Cluster& cluster, Job& job, Rank rank) {
  Worker& worker = worker_at(cluster, job, rank);
  const std::string& what = job.run->statuses[rank.value].reason;
  const std::string cause = fmt::format("the solver crashed on {}: {}", worker.name(), what);
  blame(cluster, worker, what);
  fail_attempt(cluster, job, cause);
  if (++job.crashes >= kCrashesToFail)
    halt(cluster, job, Phase::failed,
         fmt::format("{} attempts in a row made no progress; in the last, {}", job.fruitless,
                     cause));
}

bool has_lost_its_beginning(Cluster& cluster, const Job& job) {
  const std::optional<DatasetId>& id = beginning(job.next);
  const Dataset* const dataset = id ? find_committed(cluster, *id) : nullptr;
  return dataset != nullptr &&
         std::ranges::any_of(dataset->next.manifest.shards, [&](const ShardRecord& shard) {
           return is_lost(cluster, dataset->next, shard);
         });
}

void end_unreadable(Cluster& cluster, Job& job, Rank rank) {
  const std::string what = job.progress().save
                               ? fmt::format("the save of step {}", job.progress().saved())
                               : std::string("its start field");
  const std::string cause =
      fmt::format("{} cannot be made whole: {}", what, job.run->statuses[rank.value].reason);
  // The fault may be in the reader's own links, so prefer another next time.
  if (!has_lost_its_beginning(cluster, job))
    blame(cluster, worker_at(cluster, job, rank), "it could not read a save");
  fail_attempt(cluster, job, cause);
  if (!job.life().is_active()) return;
  if (job.fruitless > 2) job.retry_at = cluster.now + kUnreadableRetrySeconds;
  block(cluster, job, cause);
}

// One attempt seldom shows which of `ranks` is at fault, but a machine that is among them again and
// again is the one. Gives how often each has been, since the job last saved.
std::map<Rank, double> suspect(Job& job, const std::set<Rank>& ranks) {
  if (job.setbacks == 0) job.suspicions.clear();
  std::set<NodeName> names;
  for (const Rank rank : ranks) names.insert(job.members()[rank.value].name);
  for (const NodeName& name : names) ++job.suspicions[name];
  std::map<Rank, double> counts;
  for (const Rank rank : ranks)
    counts[rank] = static_cast<double>(job.suspicions[job.members()[rank.value].name]);
  return counts;
}

Rank heaviest(const std::map<Rank, double>& weights) {
  return std::ranges::max_element(weights, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

std::optional<Rank> peer_lost_by(const Job& job, Rank rank) {
  const SolverStatus& status = job.run->statuses[rank.value];
  const bool is_member =
      status.suspect && Range{0, std::ssize(job.members())}.contains(status.suspect->value);
  return status.phase == SolverPhase::broken && is_member ? status.suspect : std::nullopt;
}

// Each report of a lost peer is an edge between two machines, one of which is at fault. This blames
// a small set that touches every edge, taking first whoever is in most, and was before. Demerits
// break a tie, so that one end of a bad link is doubted for ever longer, and not each in turn.
std::set<NodeName> blame_for_links(Cluster& cluster, Job& job) {
  std::vector<std::pair<Rank, Rank>> edges;  // accuser and accused
  for (Rank rank; rank.value < std::ssize(job.members()); ++rank)
    if (const std::optional<Rank> peer = peer_lost_by(job, rank)) edges.emplace_back(rank, *peer);
  std::set<Rank> ends;
  for (const auto& [accuser, accused] : edges) ends.insert({accuser, accused});
  const std::map<Rank, double> suspicions = suspect(job, ends);
  std::set<NodeName> blamed;
  while (!edges.empty()) {
    std::map<Rank, double> weights;
    for (const auto& [accuser, accused] : edges) {
      weights[accuser] += 1;
      weights[accused] += 1.01;
    }
    for (auto& [rank, weight] : weights) {
      const Worker& worker = worker_at(cluster, job, rank);
      weight += suspicions.at(rank);
      if (!is_responsive(cluster, worker)) weight += static_cast<double>(edges.size());
      const double demerits = demerits_of(cluster, worker);
      weight += demerits / (1 + demerits);
    }
    const Rank worst = heaviest(weights);
    Worker& worker = worker_at(cluster, job, worst);
    blame(cluster, worker, kLostLinks);
    blamed.insert(worker.name());
    std::erase_if(edges, [&](auto edge) { return edge.first == worst || edge.second == worst; });
  }
  return blamed;
}

// Returns the attempt's cause, if a message was damaged. That explains any other lost links.
std::optional<std::string> blame_for_damage(Cluster& cluster, Job& job) {
  std::optional<std::string> cause;
  for (Rank rank; rank.value < std::ssize(job.members()); ++rank) {
    const std::optional<Rank> peer = peer_lost_by(job, rank);
    if (!peer || !job.run->statuses[rank.value].by_damage) continue;
    Worker &sender = worker_at(cluster, job, *peer), &receiver = worker_at(cluster, job, rank);
    take_damaged_message(cluster, sender, receiver);
    cause = fmt::format("a message from {} to {} arrived damaged", sender.name(), receiver.name());
  }
  return cause;
}

// A machine that has vanished will not be in the next attempt, so that need not be put off.
void end_for_lost_touch(Cluster& cluster, Job& job, const std::set<NodeName>& blamed) {
  if (std::ranges::none_of(blamed, [&](const NodeName& name) {
        return is_responsive(cluster, cluster.workers.at(name));
      }))
    job.fruitless = 0;
  fail_attempt(cluster, job, fmt::format("its workers lost touch with {}", list_of(blamed)));
}

void end_broken(Cluster& cluster, Job& job, Rank witness) {
  if (const auto cause = blame_for_damage(cluster, job)) return fail_attempt(cluster, job, *cause);
  const std::set<NodeName> blamed = blame_for_links(cluster, job);
  if (!blamed.empty()) return end_for_lost_touch(cluster, job, blamed);
  fail_attempt(cluster, job, std::string(job.run->statuses[witness.value].reason));
}

bool accuses_a_silent_worker(Cluster& cluster, const Job& job, Rank witness) {
  const std::optional<Rank> suspect = peer_lost_by(job, witness);
  if (!suspect) return false;
  const Worker& accused = worker_at(cluster, job, *suspect);
  return accused.heard && !is_responsive(cluster, accused);
}

void judge(Cluster& cluster, Job& job) {
  const LiveAttempt& run = *job.run;
  const double waited = cluster.now - *run.trouble_since;
  if (const auto rank = first_in(run, SolverPhase::blown_up)) {
    if (waited > kLastRowsSeconds) take_blow_up(cluster, job, run.statuses[rank->value]);
  } else if (const auto rank = first_in(run, SolverPhase::unreadable)) {
    end_unreadable(cluster, job, *rank);
  } else if (const auto rank = first_in(run, SolverPhase::crashed)) {
    end_in_crash(cluster, job, *rank);
  } else if (const auto rank = first_in(run, SolverPhase::broken)) {
    if (waited > kHearingSeconds || accuses_a_silent_worker(cluster, job, *rank))
      end_broken(cluster, job, *rank);
  }
}

// One whose heartbeats arrive, but show that it has not had its orders for a long time.
Worker* find_deaf_member(Cluster& cluster, Job& job) {
  LiveAttempt& run = *job.run;
  Worker& first = worker_at(cluster, job, Rank(0));
  if (first.heard_at - std::max(run.heeded_at, run.told_at) > kDeafSeconds) return &first;
  if (run.all_started || cluster.now - run.told_at < kDeafSeconds) return nullptr;
  bool all_started = true;
  for (const Member& member : job.members()) {
    Worker& worker = cluster.workers.at(member.name);
    if (worker.running == worker.claim->id) continue;
    if (worker.heard_at - run.told_at > kDeafSeconds) return &worker;
    all_started = false;
  }
  run.all_started = all_started;
  return nullptr;
}

void end_stalled(Cluster& cluster, Job& job) {
  const std::vector<SolverStatus>& statuses = job.run->statuses;
  const auto position = [](const SolverStatus& status) {
    return std::pair(status.step, status.phase);
  };
  const auto least = position(*std::ranges::min_element(statuses, {}, position));
  std::set<Rank> last;
  for (Rank rank; rank.value < std::ssize(statuses); ++rank)
    if (position(statuses[rank.value]) == least) last.insert(rank);
  Worker& worker = worker_at(cluster, job, heaviest(suspect(job, last)));
  blame(cluster, worker, "its solver stalled");
  fail_attempt(cluster, job,
               fmt::format("it made no progress for {:.0f} s, and {} was furthest behind",
                           cluster.now - job.run->advanced_at, worker.name()));
}

}  // namespace

void lose_member(Cluster& cluster, const Worker& worker, const std::string& how) {
  Job* const job = job_of(cluster, worker);
  if (job == nullptr) return;
  job->fruitless = 0;
  fail_attempt(cluster, *job, fmt::format("it lost {}: {}", worker.name(), how));
}

// A new realisation takes steps before it shows any.
void note_step(const Cluster& cluster, LiveAttempt& run, const SolverStatus& known, Step step) {
  if (known.phase == SolverPhase::starting && step > known.step) run.advanced_at = cluster.now;
}

void take_status(Cluster& cluster, Job& job, Rank rank, const SolverStatus& status) {
  LiveAttempt& run = *job.run;
  SolverStatus& known = run.statuses[rank.value];
  if (status.phase != known.phase) run.advanced_at = cluster.now;
  note_step(cluster, run, known, status.step);
  known = status;
  if (status.alarm) return take_alarm(cluster, job, status);

  switch (status.phase) {
    case SolverPhase::starting:
      if (Worker& member = *run.members[rank.value];
          floor_for_a_rank(job, member) == FloorState::lacking) {
        blame(cluster, member, "its disk is full");
        fail_attempt(cluster, job,
                     fmt::format("the disk of {} is too full for a save", member.name()));
      }
      return;
    case SolverPhase::stepping:
      return;
    case SolverPhase::done:
      // It was asked to stop at a step that it had already saved.
      if (rank == Rank(0) && job.progress().save && status.step == job.progress().saved() &&
          job.life().stop() != Stop::none && run.saves.empty())
        end_attempt(cluster, job, std::string(job.progress().cause));
      return;
    case SolverPhase::blown_up:
      if (rank == Rank(0)) return take_blow_up(cluster, job, status);
      break;
    default:
      break;
  }
  if (!run.trouble_since) run.trouble_since = cluster.now;
}

void watch_attempt(Cluster& cluster, Job& job) {
  LiveAttempt& run = *job.run;
  close_passed_findings(cluster, job);
  // The rank that was in trouble may have been taken over since.
  if (run.trouble_since && std::ranges::all_of(run.statuses, [](const SolverStatus& status) {
        return status.phase <= SolverPhase::done;
      }))
    run.trouble_since.reset();
  if (run.trouble_since) return judge(cluster, job);
  if (Worker* const lost = watch_quiet_members(cluster, job)) {
    blame(cluster, *lost, kLostLinks);
    return end_for_lost_touch(cluster, job, {lost->name()});
  }
  if (Worker* const deaf = find_deaf_member(cluster, job)) {
    blame(cluster, *deaf, "it did not follow its orders");
    return fail_attempt(cluster, job, fmt::format("{} does not hear the leader", deaf->name()));
  }
  watch_trial(cluster, job);
  if (!job.run) return;
  const double limit = patience(job) * (run.saves.empty() ? 1 : 2 * kPatienceWithDisks);
  if (cluster.now - run.advanced_at > limit) end_stalled(cluster, job);
}

double patience(const Job& job) {
  const Estimate& expected = job.run->estimate;
  const double seconds = 45 + 50 * std::max(job.seconds_per_step, expected.seconds_per_step) +
                         20 * expected.seconds_per_save;
  // The machines may simply be far slower than the cost model thinks.
  return seconds * static_cast<double>(1 + job.fruitless);
}

}  // namespace millrace::leader
