#include "cluster/leader/queue/improvements.hpp"

#include <algorithm>

#include "cluster/leader/data/room.hpp"
#include "cluster/leader/data/shares.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/runs/placing.hpp"
#include "cluster/leader/runs/saves.hpp"

namespace millrace::leader {
namespace {

constexpr double kLeastRunSeconds = 5;  // before an attempt is stopped to grow
constexpr double kNearlyDoneSeconds = 10;

// Reserves the crew that the job would start again with, from `pool` and the members that are not
// `left_out`, unless that would be fewer than `least`.
bool reserve_crew(Round& round, Job& job, Workers pool, const std::set<NodeName>& left_out,
                  Index least, const Room& room) {
  for (Worker* member : round.members_of(job))
    if (!left_out.contains(member->name())) pool.push_back(member);
  const auto crew =
      choose_crew(round.cluster, job, pool, std::min(least, job.next.attempt->machines()), room);
  if (!crew || crew->layout.ranks() < least) return false;
  reserve(round.cluster, job, *crew);
  return true;
}

// Too near its end for a restart to pay.
bool is_nearly_done(const Job& job) {
  const auto left = seconds_left(job, job.spec().settings.time, job.log.last());
  return left && *left < kNearlyDoneSeconds + 2 * job.run->estimate.seconds_per_save;
}

// A takeover needs the memory for a rank's old solver and its new one at once. On a host that lacks
// that, only a restart can part ranks that share a worker.
bool must_restart_to_spread(const Job& job, const Workers& idle, Room& room) {
  return job.next.attempt->machines() < std::ssize(job.members()) &&
         std::ranges::none_of(
             idle, [&](Worker* worker) { return room.take(*worker, job.run->estimate); });
}

void grow(Round& round, Job& job, const Workers& idle, Room beside_it) {
  if (idle.empty()) return;
  const Index ranks = std::ssize(job.members());
  const Index has =
      must_restart_to_spread(job, idle, beside_it) ? job.next.attempt->machines() : ranks;
  const Index worth_having =
      has < ranks ? std::min(full_count(job), ranks) : ranks_worth_a_restart(job);
  const double gain = 1 - static_cast<double>(has) / static_cast<double>(worth_having);
  if (gain <= 0 || !may_grow(round.cluster, job, gain) ||
      round.cluster.now - job.run->began < kLeastRunSeconds || is_nearly_done(job))
    return;
  // The next attempt would leave out the members that are slow.
  std::set<NodeName> slow;
  for (const Worker* member : job.run->members)
    if (is_slow(round.cluster, *member)) slow.insert(member->name());
  const Workers spares = round.to_grow_on(job, round.only_sound(idle));
  if (spares.empty()) return;
  // It must have room as it will be once it has stopped, or it would fall back and try for ever.
  const Job stopped{.id = job.id, .next = job.next, .durable = job.durable};
  const Room room(round.cluster, stopped,
                  std::make_shared<const MemoryHeld>(memory_held(round.cluster, &job)));
  if (reserve_crew(round, job, spares, slow, worth_having, room))
    stop_at_save(round.cluster, job, Stop::restart, "more workers are free");
}

// Moves a running job's ranks, or grows it back.
void improve(Round& round, Job& job, const Workers& idle, Room room) {
  if (job.is_rebuild()) {
    if (must_move(job)) stop_at_save(round.cluster, job, Stop::restart, "a worker is leaving");
    return;
  }
  const bool is_stopping = job.life().stop() != Stop::none;
  if (const auto why = is_stopping ? std::nullopt : outgrown_share(round.cluster, job))
    return stop_at_save(round.cluster, job, Stop::restart, *why);
  // A move waits for a save in flight, so it would turn a delay of saves into one of steps.
  if (!job.run->save_trouble.empty() && !must_move(job)) return;
  place_ranks(round.cluster, job, idle, room);
  if (job.run && !job.next.attempt->takeover && job.life().stop() == Stop::none)
    grow(round, job, idle, std::move(room));
}

// Only a job that must move may take from another's reserve, which borrowers are stopped to refill.
Workers open_for_a_move(const Round& round, const Job& job, Workers idle) {
  if (!round.reserves.empty() && !must_move(job)) {
    std::unordered_set<const Worker*> of_others(round.reserves.begin(), round.reserves.end());
    for (const NodeName& name : job.spares) of_others.erase(find(round.cluster.workers, name));
    std::erase_if(idle, [&](const Worker* worker) { return of_others.contains(worker); });
  }
  return round.open_to(job, std::move(idle));
}

}  // namespace

void leave_members_that_cannot_save(Round& round, Job& job) {
  if (has_room_again(job)) return;
  // The member's disk may have emptied with theirs, and be about to say so.
  Workers spares = round.open_to(job, round.all_idle());
  std::erase_if(spares,
                [&](Worker* spare) { return has_disk_just_changed(round.cluster, *spare); });
  const Index least = is_worth_shrinking_to_save(round.cluster, job) ? job.spec().fewest
                                                                     : job.next.attempt->machines();
  const NodeName& name = job.members()[job.run->unwritable->value].name;
  if (reserve_crew(round, job, spares, {name}, least, Room(round.cluster, job)))
    give_up_on_saves(round.cluster, job);
}

void improve_running_jobs(Round& round) {
  if (round.running.empty()) return;
  Workers idle = round.all_idle();
  std::erase_if(idle, [&](const Worker* worker) { return !round.is_fit(*worker); });
  sort_quickest_first(round.cluster, idle);
  const std::shared_ptr<const MemoryHeld> held = round.memory();
  for (Job* job : round.running) {
    if (!job->run || is_due_to_stop(job->next) || job->next.attempt->takeover) continue;
    round.settle_growth(*job);
    improve(round, *job, open_for_a_move(round, *job, idle), Room(round.cluster, *job, held));
    if (job->next.attempt->takeover)
      std::erase_if(idle, [](const Worker* worker) { return !worker->idle; });
  }
}

}  // namespace millrace::leader
