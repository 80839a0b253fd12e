#include "cluster/leader/queue/round.hpp"

#include <algorithm>
#include <cmath>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/queue/spares.hpp"
#include "cluster/leader/rebuilds/plan.hpp"

namespace millrace::leader {

// A worker that still runs an ended attempt after this long may never hear that it has ended.
constexpr double kLettingGoSeconds = 20;

namespace {

bool is_catching_up(const Job& job) {
  return job.life().is_active() && job.progress().ticket.number != job.progress().attempt &&
         job.life().has_workers();
}

constexpr Index kSparesForEachInReserve = 4;
// A spare that is ready gives way only to one that is about this much quicker.
constexpr double kTellingSlowness = 0.1;

Index spares_of(const Job& job) {
  return job.next.attempt && job.life().has_workers()
             ? spares_wanted(job.next.attempt->layout.ranks())
             : 0;
}

Index spares_held(const Job& job, Index for_losses) {
  const Index wanted = spares_of(job);
  if (wanted == 0 || !job.run) return wanted;
  Index going = 0, slow = 0;
  for (const Worker* member : job.run->members) {
    if (member->record.drained || member->leaving)
      ++going;
    else if (member->is_named())
      ++slow;
  }
  const Index doubled = std::ssize(job.members()) - job.next.attempt->machines();
  // Most slow members recover before a move is due, so they share the spares that await a loss.
  return std::min(std::max(for_losses, slow) + going + doubled, wanted);
}

Index workers_lost_by(const Job& job) {
  const AttemptRecord& attempt = *job.next.attempt;
  const Index own = job.is_rebuild() ? 0 : std::min(attempt.own_workers, full_count(job));
  return std::max<Index>(own - attempt.layout.ranks(), 0);
}

// How many of the `idle` workers are held for a job. Where they are too few for it to grow, only
// those that it would still lack if all that are `away` returned.
Index held_to_grow_back(const Job& job, Index idle, Index away) {
  const Index needed = ranks_worth_a_restart(job) - job.next.attempt->layout.ranks();
  if (idle + away < needed) return 0;
  return std::clamp<Index>(workers_lost_by(job) - (idle < needed ? away : 0), 0, idle);
}

// Whether enough workers are at hand, and they lack the room or would give it no quicker layout.
bool would_not_grow_on(Cluster& cluster, Job& job, Workers workers) {
  if (!job.run) return false;
  const std::set<Worker*> members(job.run->members.begin(), job.run->members.end());
  workers.insert(workers.end(), members.begin(), members.end());
  const Index least = ranks_worth_a_restart(job);
  if (std::ssize(workers) < least) return false;
  const auto crew = choose_crew(cluster, job, std::move(workers), std::ssize(members));
  return !crew || crew->layout.ranks() < least;
}

}  // namespace

Index ranks_worth_a_restart(const Job& job) {
  const Index ranks = job.next.attempt->layout.ranks();
  return std::min(full_count(job), ranks + ceil_div(ranks, 10));
}

bool is_displaced(const Job& job) {
  // One that has been resized beyond what it had asks for more, like a new job.
  return job.next.attempt && !job.life().is(Phase::queued) &&
         job.next.attempt->machines() >= job.spec().fewest;
}

bool has_passed(const Job& job, const Job& other) {
  const Attempt* const then = find(job.next.attempt->passed, other.id);
  return then != nullptr && *then == other.progress().ticket.number;
}

std::function<bool(const Job&)> debtors_of(const Cluster& cluster, const Job& waiter) {
  std::vector<const Job*> creditors{&waiter};
  if (waiter.is_rebuild())
    for (const Job* other : users_jobs(cluster))
      if (const std::optional<DatasetId>& start = beginning(other->next);
          other->waiting() && start && start->job == waiter.shown_id())
        creditors.push_back(other);
  return [&waiter, creditors](const Job& job) {
    return (waiter.is_rebuild() && job.next.attempt->losers.contains(waiter.shown_id())) ||
           std::ranges::any_of(creditors, [&](const Job* other) {
             // Or two rebuilds could stop each other by turns.
             if (job.is_rebuild() && other != &waiter) return false;
             return has_passed(job, *other) || (is_displaced(*other) && has_borrowed(job, *other));
           });
  };
}

bool has_borrowed(const Job& job, const Job& owner) {
  return job.next.attempt && job.next.attempt->lenders.contains(owner.id);
}

Index spares_in_reserve(const Job& job) {
  return spares_held(job, spares_of(job) / kSparesForEachInReserve);
}

Index spares_needed(const Job& job) { return spares_held(job, 0); }

Round::Round(Cluster& whole) : cluster(whole) {
  for (auto& [name, worker] : cluster.workers) {
    if (worker.is_healthy() && !is_full(worker)) ++not_full;
    if (!worker.is_healthy() || worker.leaving || !is_responsive(cluster, worker)) continue;
    if (worker.idle)
      free.push_back(&worker);
    else if (job_of(cluster, worker) == nullptr && !is_in_takeover(cluster, worker) &&
             cluster.now - worker.in_use_at < kLettingGoSeconds)
      coming.push_back(&worker);
  }
  for (auto& [id, job] : cluster.jobs) {
    if (job.run) running.push_back(&job);
    if (job.waiting() && job.spec().after.empty()) waiting.push_back(&job);
    if (is_catching_up(job)) catching_up.insert(&job);
  }
  for (const Job* job : running) held[job->spec().user] += job->next.attempt->machines();
}

bool Round::still_searching() const {
  return cluster.now < kSearchSeconds &&
         std::any_of(cluster.workers.begin(), cluster.workers.end(), [](const auto& entry) {
           // After a power cut, one whose port is closed may only be slower to start.
           const Worker& worker = entry.second;
           return !worker.heard && (!worker.record.down || worker.down_at != kLongAgo);
         });
}

const std::shared_ptr<const MemoryHeld>& Round::memory() {
  const auto runs = [](const auto& entry) { return entry.second.run.has_value(); };
  const std::pair<Index, Index> now(starts, std::ranges::count_if(cluster.jobs, runs));
  if (std::exchange(memory_as_of_, now) != now || !memory_)
    memory_ = std::make_shared<const MemoryHeld>(memory_held(cluster));
  return memory_;
}

bool Round::is_held_from(const Job* asker, const Worker& worker) const {
  const Job* const holder =
      worker.reserved_until > cluster.now ? find(cluster.jobs, worker.reserved_for) : nullptr;
  return holder != nullptr && holder != asker && holder->life().has_workers() &&
         (!holder->run || holder->life().stop() != Stop::none);
}

Workers Round::open_to(const Job& job, Workers workers) const {
  std::erase_if(workers, [&](const Worker* worker) { return is_held_from(&job, *worker); });
  return workers;
}

Workers Round::members_of(const Job& job) const {
  Workers members;
  std::unordered_set<const Worker*> seen(job.members().size());
  for (const Member& member : job.members())
    if (Worker* worker = find(cluster.workers, member.name);
        worker && !worker->record.drained && seen.insert(worker).second)
      members.push_back(worker);
  return members;
}

Workers Round::all_idle() const {
  Workers idle = all_but_reserves();
  idle.insert(idle.end(), reserves.begin(), reserves.end());
  return idle;
}

Workers Round::all_but_reserves() const {
  Workers idle = free;
  idle.insert(idle.end(), kept.begin(), kept.end());
  return idle;
}

bool Round::is_fit(const Worker& worker) const {
  return !is_doubted(cluster, worker) && !is_full(worker);
}

Workers Round::only_sound(Workers workers) const {
  std::erase_if(workers,
                [&](Worker* worker) { return !is_fit(*worker) || is_slow(cluster, *worker); });
  return workers;
}

Workers Round::to_grow_on(const Job& job, Workers idle) const {
  if (std::ranges::any_of(catching_up, [&](const Job* other) { return other != &job; })) return {};
  const Index healthy = std::ssize(healthy_workers(cluster));
  // A machine that is down may return, and giving workers back costs a change of layout.
  const Index down = std::ranges::count_if(cluster.workers, [](const auto& entry) {
    return entry.second.record.down && !entry.second.record.drained;
  });
  const Index others = healthy + down - job.next.attempt->machines();
  std::set<const Worker*> awaited;
  for (const Job* other : waiting) {
    if (other == &job || other->run) continue;
    // A job that must wait for this one's present workers anyway is not delayed.
    const Index needs = other->spec().fewest > healthy ? other->spec().fewest : other->capacity;
    if (!unready.contains(other) && needs > 0 && needs <= others) return {};
    if (is_displaced(*other))
      for (const Worker* member : members_of(*other)) awaited.insert(member);
  }
  for (const Job* other : running)
    if (other != &job)
      for (const NodeName& name : other->spares) awaited.insert(find(cluster.workers, name));
  std::erase_if(idle, [&](const Worker* worker) { return awaited.contains(worker); });
  // Jobs that have lost workers grow back before any other grows beyond its own.
  const Index away =
      down + std::ranges::count_if(free, [&](Worker* worker) { return !is_fit(*worker); });
  const Index own = std::min(workers_lost_by(job), std::ssize(idle));
  Index beyond = std::ssize(idle) - own;
  for (Job* const other : running) {
    const Index held = other != &job ? held_to_grow_back(*other, beyond, away) : 0;
    if (held > 0 && !would_not_grow_on(cluster, *other, idle)) beyond -= held;
  }
  idle.resize(own + beyond);
  return idle;
}

std::set<JobId> Round::losers_for(const Job& job, bool goes_on) {
  if (job.is_rebuild()) return {};
  if (!losers_) {
    losers_.emplace();
    for (const Job* other : users_jobs(cluster))
      if (const auto lost = lost_datasets_of(cluster, *other); lost && !lost->empty())
        losers_->insert(other->id);
  }
  std::set<JobId> losers = *losers_;
  std::erase_if(losers, [&](const JobId& id) {
    return id == job.id || (goes_on && !job.next.attempt->losers.contains(id));
  });
  return losers;
}

bool Round::others_wait(const Job& job) const {
  return std::ranges::any_of(waiting,
                             [&](const Job* other) { return other != &job && !other->run; });
}

void Round::settle_growth(Job& job) {
  const Index own = job.next.attempt->own_workers, ranks = job.next.attempt->layout.ranks();
  if (own == 0 || own >= ranks || others_wait(job)) return;
  AttemptRecord attempt = *job.next.attempt;
  attempt.own_workers = ranks;
  job.next.attempt = std::make_shared<const AttemptRecord>(std::move(attempt));
  cluster.touch(job.id);
}

Index Round::own_workers_of(const Job& job, const Crew& crew) const {
  if (!is_displaced(job)) return crew.layout.ranks();
  const AttemptRecord& last = *job.next.attempt;
  // It gives up its right to workers by asking for fewer, and not by losing them.
  const Index own =
      std::min(last.own_workers > 0 ? last.own_workers : last.layout.ranks(), job.spec().wanted);
  return others_wait(job) ? own : std::max(own, crew.layout.ranks());
}

void Round::start(Job& job, const Crew& crew, std::span<Job* const> ahead) {
  constexpr std::size_t kMostPassed = 1000;
  Passed passed;
  std::set<JobId> lenders;
  for (const Job* other : ahead.first(std::min(ahead.size(), kMostPassed))) {
    passed[other->id] = other->progress().ticket.number;
    if (spares_wanted(full_count(*other)) > 0) lenders.insert(other->id);
  }
  const std::unordered_set<const Worker*> taken(crew.workers.begin(), crew.workers.end());
  const auto is_left = [&](const NodeName& name) {
    return !taken.contains(find(cluster.workers, name));
  };
  // Until it has been back in the queue, it has its workers by the same right as before.
  const bool goes_on = job.next.attempt && !job.life().is(Phase::queued);
  for (const auto& [id, other] : cluster.jobs) {
    if (&other == &job || other.life().ended()) continue;
    if (goes_on && has_passed(job, other)) passed[id] = other.progress().ticket.number;
    if (!other.life().is_active()) continue;
    const bool borrows = !is_displaced(job) && !has_borrowed(other, job) &&
                         std::ranges::count_if(other.spares, is_left) < spares_of(other);
    if (borrows || (goes_on && has_borrowed(job, other))) lenders.insert(id);
  }
  const bool was_restarting = job.life().is(Phase::restarting);
  start_attempt(
      cluster, job, crew,
      {std::move(passed), std::move(lenders), losers_for(job, goes_on), own_workers_of(job, crew)});
  if (is_catching_up(job)) catching_up.insert(&job);
  ++starts;
  held[job.spec().user] += job.next.attempt->machines();
  drop_busy_workers();
  if (spares_of(job) > 0 && !was_restarting) keep_spares();
}

void Round::hold_back_spares() {
  for (auto& [id, job] : cluster.jobs) {
    if (!job.next.attempt || !job.life().has_workers()) continue;
    if (job.loss.of_last_save_since) continue;  // its rebuild needs them first
    const auto is_at_risk = [&](const Worker* worker) {
      return worker == nullptr || !is_responsive(cluster, *worker);
    };
    const auto worker_of = [&](const Member& member) { return find(cluster.workers, member.name); };
    Index at_risk = job.run ? std::ranges::count_if(job.run->members, is_at_risk)
                            : std::ranges::count_if(job.members(), is_at_risk, worker_of);
    if (job.run && job.run->trouble_since) at_risk = std::max<Index>(at_risk, 1);
    for (auto spare = free.begin(); spare != free.end() && at_risk > 0;) {
      if (is_held_from(nullptr, **spare) || is_full(**spare)) {
        ++spare;
        continue;
      }
      --at_risk;
      coming.push_back(*spare);
      spare = free.erase(spare);
    }
  }
}

// Every job's reserve comes first, or a worker that one had recalled could be lent by another.
void Round::keep_spares() {
  free = all_idle();
  kept.clear();
  reserves.clear();
  good_reserves.clear();
  for (auto& [id, job] : cluster.jobs) {
    job.spares.clear();
    if (spares_of(job) > 0) keep_spares_for(job, spares_in_reserve(job), free, reserves);
  }
  for (auto& [id, job] : cluster.jobs)
    if (spares_of(job) > 0) keep_spares_for(job, spares_of(job), only_sound(free), kept);
}

// The quickest are kept, since one slow machine holds up a whole large job.
void Round::keep_spares_for(Job& job, Index wanted, const Workers& candidates, Workers& into) {
  SpareJudge judge(cluster, job, *memory());
  for (const NodeName& name : job.spares) judge.take(cluster.workers.at(name), Worth::none);
  std::vector<std::pair<std::tuple<bool, double, bool>, Worker*>> keyed;
  for (Worker* const worker : candidates)
    if (!is_held_from(nullptr, *worker))
      keyed.push_back({{!is_fit(*worker) || judge.worth_of(*worker) != Worth::good,
                        std::round(slowness_of(cluster, *worker) / kTellingSlowness),
                        !stands_by(cluster, *worker, job)},
                       worker});
  std::stable_sort(keyed.begin(), keyed.end(), [](auto& a, auto& b) { return a.first < b.first; });
  std::unordered_set<const Worker*> taken;
  for (const Worth least : {Worth::good, Worth::last_resort})
    for (const auto& [key, worker] : keyed) {
      if (std::ssize(job.spares) >= wanted) break;
      if (taken.contains(worker) || !judge.take(*worker, least)) continue;
      taken.insert(worker);
      job.spares.push_back(worker->name());
      into.push_back(worker);
      if (&into == &reserves && least == Worth::good) good_reserves[&job].push_back(worker);
    }
  std::erase_if(free, [&](const Worker* worker) { return taken.contains(worker); });
}

void Round::drop_busy_workers() {
  for (Workers* workers : {&free, &kept, &reserves})
    std::erase_if(*workers, [](const Worker* worker) { return !worker->idle; });
}

Crew without_others_workers(Round& round, Job& job, Crew crew) {
  const Index had = std::max(job.next.attempt->layout.ranks(), job.spec().fewest);
  if (job.move || std::ssize(crew.workers) <= had) return crew;
  Workers best = crew.workers;
  sort_best_first(round.cluster, job, best);
  Workers allowed = round.to_grow_on(job, {best.begin() + had, best.end()});
  allowed.insert(allowed.begin(), best.begin(), best.begin() + had);
  if (allowed.size() == crew.workers.size()) return crew;
  return choose_crew(round.cluster, job, allowed, job.spec().fewest).value_or(crew);
}

}  // namespace millrace::leader
