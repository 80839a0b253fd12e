#include "cluster/leader/queue/queue.hpp"

#include <algorithm>
#include <cmath>

#include "cluster/leader/crews/shown_steps.hpp"
#include "cluster/leader/data/eviction.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/queue/making_way.hpp"
#include "cluster/leader/queue/restarts.hpp"

namespace millrace::leader {
namespace {

// Holding a worker now weighs as much as having used it for this long.
constexpr double kHeldSeconds = 3600;
// A second in the queue makes up for this many of having used the whole cluster.
constexpr double kAgeingRate = 0.25;
constexpr Index kMostEachRound = 50;
// Times its place, between two fittings of a job that cannot start. A fitting takes a thousandth.
constexpr double kSecondsToRefitEachWorker = 2e-3;
// A job that has waited this long, and lacks only other jobs' spares, borrows them.
constexpr double kRespectSparesSeconds = 600;

double seconds_since_asking(const Round& round, const Job& job) {
  return round.cluster.steady_date() - job.next.asked();
}

// Also by the dates that users see, which alone go on while the leader's machine is suspended. A
// clock that is put forward then only has spares lent early, and changes no job's place.
bool has_waited_to_borrow(const Round& round, const Job& job) {
  return seconds_since_asking(round, job) > kRespectSparesSeconds ||
         (!job.progress().ticket.asked &&
          round.cluster.date - job.spec().submitted > kRespectSparesSeconds);
}

// Lower goes first: rebuilds and jobs that lost their machines, those that were overtaken, then
// fair share.
std::tuple<bool, double, double> priority(Round& round, const Job& job) {
  const Usage* const usage = find(round.cluster.ledger.usage, job.spec().user);
  const double used = (usage ? usage->recent_seconds : 0) +
                      kHeldSeconds * static_cast<double>(round.held[job.spec().user]);
  return {!is_displaced(job) && !job.is_rebuild(),
          job.progress().ticket.overtaken.value_or(INFINITY),
          used / static_cast<double>(round.cluster.workers.size() + 1) -
              kAgeingRate * seconds_since_asking(round, job)};
}

void sort_queue(Round& round, std::span<Job*> jobs) {
  std::vector<std::pair<std::tuple<bool, double, double>, Job*>> keyed;
  for (Job* job : jobs) keyed.emplace_back(priority(round, *job), job);
  std::stable_sort(keyed.begin(), keyed.end(), [](auto& a, auto& b) { return a.first < b.first; });
  for (std::size_t i = 0; i < keyed.size(); ++i) jobs[i] = keyed[i].second;
}

bool has_enough_machines(const Round& round, const Job& job) {
  const auto kinds = count_arithmetics(round.cluster);
  return !kinds.empty() && kinds.front().second >= job.spec().fewest;
}

bool has_settled(const Round& round) {
  return !round.still_searching() && round.cluster.now - round.cluster.arrived_at > kRegroupSeconds;
}

void mark_overtaken(Cluster& cluster, Job& head) {
  if (head.progress().ticket.overtaken) return;
  head.progress().ticket.overtaken = cluster.steady_date();
  cluster.touch(head.id);
}

std::string reason_to_wait(Round& round, Job& job, const Workers& open, Index least) {
  return job.progress().departed && is_on_trial(job)
             ? what_shown_steps_need(job, open, "free")
             : what_it_waits_for(round.cluster, job, open, least);
}

void keep_waiting(Cluster& cluster, Job& job, bool is_blocked, const std::string& reason) {
  become(cluster, job, is_blocked ? job.life().blocked(reason) : job.life().queued(reason));
}

// A rebuild has the standing of the job that waits for it.
bool stands_as_displaced(const Cluster& cluster, const Job& job) {
  const Job* const served = find(cluster.jobs, job.shown_id());
  return is_displaced(job) ||
         (served != nullptr && !served->run && (served->waiting() || served->life().is_pausing()) &&
          is_displaced(*served));
}

Workers idle_for(const Round& round, const Job& job, bool is_head) {
  if (stands_as_displaced(round.cluster, job)) return round.all_idle();
  return is_head && has_waited_to_borrow(round, job) ? round.all_but_reserves() : round.free;
}

// With `workers`, once the jobs that owe it theirs have made way.
bool could_do_with(Round& round, Job& job, Index least, Workers workers,
                   const std::function<bool(const Job&)>& owes) {
  std::ranges::copy(round.open_to(job, round.coming), std::back_inserter(workers));
  std::vector<Job*> debtors;
  for (Job* const other : round.running)
    if (other->run && (other->life().stop() == Stop::yield || owes(*other)))
      debtors.push_back(other);
  return crew_without(round, job, least, std::move(workers), debtors).has_value();
}

// A job would choose others' spares, which are the quickest. So it borrows only if it must.
std::optional<Crew> crew_from(Round& round, Job& job, Index least, const Workers& open) {
  const std::unordered_set<const Worker*> spares(round.kept.begin(), round.kept.end());
  Workers rest = open;
  if (!is_displaced(job) &&
      std::erase_if(rest, [&](const Worker* worker) { return spares.contains(worker); }) > 0)
    if (auto crew = crew_without(round, job, least, std::move(rest), {})) return crew;
  return crew_without(round, job, least, open, {});
}

}  // namespace

void serve_queue(Round& round) {
  std::vector<Job*>& queue = round.waiting;
  // A job keeps its place while it catches up, and while the end of its attempt is being stored. So
  // those that start meanwhile go past it.
  for (auto& [id, job] : round.cluster.jobs) {
    const bool has_just_stopped = job.life().is_active() && job.next.attempt && !job.run;
    if (job.waiting() || !(has_just_stopped || round.catching_up.contains(&job))) continue;
    queue.push_back(&job);
    round.unready.insert(&job);
  }
  sort_queue(round, queue);
  for (Index place = 0; Job * job : queue)
    if (!round.unready.contains(job)) job->place = job->is_rebuild() ? place + 1 : ++place;
  Job* head = nullptr;
  Index measured = 0;
  // Those before `next` have had their turn, and go on waiting.
  for (std::size_t next = 0; next < queue.size();) {
    Job& job = *queue[next++];
    if (round.unready.contains(&job)) continue;
    // Both take time in proportion to the cluster, and the rest can wait for the next round.
    if (round.starts >= kMostEachRound) return void(round.cluster.reschedule = true);
    const Workers idle = idle_for(round, job, head == nullptr);
    // The nearer the head, the sooner it is fitted again, unless there may be enough workers for
    // it.
    const double period =
        kSecondsToRefitEachWorker * static_cast<double>(round.cluster.workers.size());
    const auto place = static_cast<double>(job.place);
    const bool may_matter = job.capacity == 0
                                ? job.capacity_as_of != round.cluster.health_changes &&
                                      round.not_full >= job.spec().fewest
                                : head == nullptr || is_displaced(job) ||
                                      std::ssize(idle) >= std::min(job.capacity, round.not_full);
    if (!may_matter && round.cluster.now - job.fitted_at < period * place) continue;
    // Other programs' files come and go unannounced.
    if (round.cluster.now - job.capacity_at > std::max(period, kHeartbeatSeconds) * place)
      job.capacity_as_of = -1;
    const bool stale = job.capacity_as_of != round.cluster.health_changes;
    if (stale && ++measured > kMostEachRound) {
      round.cluster.reschedule = true;
      continue;
    }
    job.fitted_at = round.cluster.now;
    const Index capacity = capacity_for(round.cluster, job);
    if (capacity == 0) {
      if (!round.still_searching())
        keep_waiting(round.cluster, job, job.next.attempt != nullptr,
                     fmt::format("waiting for {}: {}",
                                 has_enough_machines(round, job) ? "room" : "machines to return",
                                 shortfall(round.cluster, job)));
      continue;
    }
    // Machines often return together, so those that are first should not fix a smaller layout.
    if (capacity < full_count(job) && !has_settled(round)) continue;
    const bool takes_fewer = (is_displaced(job) || job.is_rebuild()) && has_settled(round);
    const Index least = takes_fewer
                            ? job.spec().fewest
                            : std::min(capacity, std::max(round.not_full, job.spec().fewest));
    Workers open = round.open_to(job, idle);
    const auto owes = debtors_of(round.cluster, job);
    // Otherwise it would stop just enough other jobs to fail on the same machine again.
    if (Workers sound = without_offenders(round, job, open);
        sound.size() < open.size() && capacity - least >= std::ssize(open) - std::ssize(sound) &&
        could_do_with(round, job, least, sound, owes))
      open = std::move(sound);
    if (const auto crew = crew_from(round, job, least, open)) {
      if (head != nullptr) mark_overtaken(round.cluster, *head);
      round.start(job, *crew, std::span(queue).first(next - 1));
      if (!round.catching_up.contains(&job))
        queue.erase(queue.begin() + static_cast<std::ptrdiff_t>(--next));
      sort_queue(round, std::span(queue).subspan(next));
      continue;
    }
    keep_waiting(round.cluster, job, is_displaced(job), reason_to_wait(round, job, open, least));
    if (head != nullptr) continue;
    if (std::ssize(open) >= least)
      make_room(round.cluster, [&] { return crew_from(round, job, least, open).has_value(); });
    std::optional<Index> stopped = make_way(round, job, least, open, owes);
    if (!stopped) stopped = take_back_growth(round, job, least, open, owes);
    // Users do not see a rebuild in the queue, and it may have to wait until its own job ends.
    if (stopped || !job.is_rebuild()) head = &job;
    if (stopped > 0) mark_overtaken(round.cluster, job);
    if (stopped) round.free.clear();
  }
}

}  // namespace millrace::leader
