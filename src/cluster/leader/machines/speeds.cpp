#include "cluster/leader/machines/speeds.hpp"

#include <algorithm>
#include <cmath>

#include "base/quantile.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/state/events.hpp"

namespace millrace::leader {
namespace {

// In shorter steps, the scheduler's noise and fixed costs outweigh a machine's speed.
constexpr double kShortestTellingStep = 2e-3;
constexpr double kMemorySeconds = 15;        // of a machine at work
constexpr double kWeightOfEarlierSpeed = 3;  // in seconds of work, as a machine joins a job
constexpr double kIdleMemorySeconds = 600;   // a half-life; also how long a slow disk is avoided
// A machine can be named from the first, and stays so down to the second.
constexpr double kFaultySlowness = 1.9;
constexpr double kSoundSlowness = 1.4;
constexpr double kNeverIdle = 0.95;  // busy for that share of a step
constexpr double kShortestHalfLife = 45;
constexpr double kWorthProbing = 1.15;
constexpr double kHeartbeatsBetweenTimings = 90;  // of a large cluster's idle workers
constexpr double kHalfLifeOfATiming = 3;
constexpr double kOverdueSeconds = 5;      // since a timing
constexpr Index kRecountsOfUsualPace = 8;  // while each worker is timed once
constexpr double kSlowDiskSlowness = 1.2;  // times the slowest of the others
// Time that a link holds up counts once it has been this share of the step for longer than a save
// or a repair usually fills one.
constexpr double kLeastHeldUp = 0.15;
constexpr double kJamSeconds = 10;
constexpr double kDistrustLinksSeconds = 6 * 3600;
constexpr double kSecondsBetweenStragglerEvents = 60;
constexpr double kStoreSpeedsSeconds = 300;
constexpr double kStoreMarksSeconds = 10;

double recent_slowness(const Worker& worker) {
  const Index count = std::min(kRecentSeconds, std::ssize(worker.times));
  return median({worker.times.end() - count, worker.times.end()});
}

double age_of_speed(const Cluster& cluster, const Worker& worker) {
  return std::max(cluster.steady_date() - worker.record.measured, 0.0);
}

void set_slowness(const Cluster& cluster, Worker& worker, double slowness) {
  worker.record.speed = 1 / slowness;
  worker.record.measured = cluster.steady_date();
}

// A one-core machine counts its waits as busy while its core is, since that may be moving its
// messages. But if most are never idle, and wait for longer than they work, then other programs
// fill those waits, and only the work tells the machines apart.
std::vector<double> busy_seconds(const LiveAttempt& run) {
  std::vector<double> busy, work;
  Index crowded = 0;
  for (const SolverStatus& status : run.statuses) {
    double working = 0, waiting = 0;
    for (const PhaseTime& phase : status.phases.all) {
      working += phase.working;
      waiting += phase.waiting;
    }
    busy.push_back(status.busy_seconds_per_step);
    work.push_back(working > 0 ? std::min(working, busy.back()) : busy.back());
    if (waiting > working && busy.back() > kNeverIdle * (working + waiting)) ++crowded;
  }
  return 2 * crowded > std::ssize(busy) ? work : busy;
}

// Each rank's busy seconds, had it a machine to itself and a block of the mean size.
std::vector<double> costs_of(const Job& job) {
  const Layout& layout = job.next.attempt->layout;
  const Grid& grid = job.spec().settings.grid;
  const std::vector<double> busy = busy_seconds(*job.run);
  std::vector<double> costs;
  for (Rank rank; rank.value < layout.ranks(); ++rank) {
    const Index cells =
        layout.block(rank, grid).size() * std::ssize(job.run->members[rank.value]->claim->ranks);
    costs.push_back(busy[rank.value] * static_cast<double>(grid.points()) /
                    static_cast<double>(cells * layout.ranks()));
  }
  return costs;
}

// The seconds by which each rank's own link delays its step. Messages are also held up by a
// receiver that is slow, or whose own link is.
std::vector<double> link_delays(const Cluster& cluster, Job& job, std::span<const double> costs,
                                double usual_cost, double step) {
  LiveAttempt& run = *job.run;
  std::vector<double> sending, delays(costs.size());
  for (const SolverStatus& status : run.statuses) sending.push_back(status.send_seconds_per_step);
  const double usual = median(sending);
  for (Rank rank; rank.value < std::ssize(costs); ++rank) {
    const double held_up = sending[rank.value] - usual;
    const auto is_slower = [&](Rank peer) {
      return sending[peer.value] > sending[rank.value] ||
             costs[peer.value] > kSoundSlowness * usual_cost;
    };
    if (held_up < std::max(2 * usual, kLeastHeldUp * step) || cluster.now < job.trusts_links_at ||
        std::ranges::any_of(job.next.attempt->layout.reachable(rank), is_slower))
      run.jammed_since.erase(rank);
    else if (cluster.now - run.jammed_since.try_emplace(rank, cluster.now).first->second >=
             kJamSeconds)
      delays[rank.value] = held_up;
  }
  return delays;
}

void learn(Cluster& cluster, Worker& worker) {
  double slowness = slowness_of(cluster, worker);
  if (!worker.is_named()) {
    const double seconds = static_cast<double>(worker.times.size()) + kWeightOfEarlierSpeed;
    slowness += (worker.times.back() - slowness) / std::min(seconds, kMemorySeconds);
  } else if (std::ssize(worker.times) >=
             kRecentSeconds + (worker.record.slow == "network" ? kJamSeconds : 0)) {
    slowness = recent_slowness(worker);
    if (slowness < kSoundSlowness) mark_slow(cluster, worker, "");
  }
  set_slowness(cluster, worker, slowness);
  worker.probed.reset();
}

// Where every link is full, the one that carries a little more is the only one with a queue. That
// shows when another link seems slow as soon as the first has been left.
bool has_been_misled(Cluster& cluster, Job& job) {
  const auto& [node, left_at] = job.left_for_its_link;
  Worker* const left = find(cluster.workers, node);
  if (left == nullptr || left->claim || cluster.now - left_at > kSecondsReplayed) return false;
  mark_slow(cluster, *left, "");
  set_slowness(cluster, *left, 1);
  job.trusts_links_at = cluster.now + kDistrustLinksSeconds;
  return true;
}

// Among shared machines there is a new one every second, so one event speaks for a minute's.
void tell_of_straggler(Cluster& cluster, Job& job, const Worker& worker) {
  std::string text = fmt::format("{} holds the job back: its {} is {:.1f} times too slow",
                                 worker.name(), worker.record.slow, recent_slowness(worker));
  const Job* const shown = find(cluster.jobs, job.shown_id());
  if (shown != nullptr && std::ranges::any_of(shown->events, [&](const Event& event) {
        return event.kind == "straggler" &&
               std::abs(cluster.date - event.date) < kSecondsBetweenStragglerEvents;
      }))
    return;
  std::set<NodeName> others;
  for (const Worker* member : job.run->members)
    if (member != &worker && member->is_named()) others.insert(member->name());
  if (!others.empty()) text += fmt::format("; also slow: {}", list_of(others));
  tell(cluster, job, "straggler", text);
}

// Names the machines that are far too slow, once they have cost the job more than a freeze would.
void name_stragglers(Cluster& cluster, Job& job, std::span<const double> costs,
                     std::span<const double> delays, double usual_cost) {
  const std::vector<Worker*>& members = job.run->members;
  Lineup sound;
  std::vector<std::size_t> suspects;
  for (std::size_t rank = 0; rank < members.size(); ++rank) {
    const Worker& worker = *members[rank];
    const bool is_suspect = costs[rank] + delays[rank] >= kSoundSlowness * usual_cost &&
                            !worker.is_named() && recent_slowness(worker) >= kFaultySlowness;
    if (is_suspect) suspects.push_back(rank);
    sound.stays.push_back(!is_suspect && !worker.is_named());
  }
  if (suspects.empty() || replay(past_of(cluster, job), sound).seconds <= kFreezeSeconds) return;
  const Worker* worst = nullptr;
  for (const std::size_t rank : suspects) {
    Worker& worker = *members[rank];
    const bool is_link = delays[rank] > costs[rank] - usual_cost;
    if (worker.is_named()) continue;
    if (is_link && has_been_misled(cluster, job)) {
      worker.times.assign(1, 1);
      set_slowness(cluster, worker, 1);
      continue;
    }
    mark_slow(cluster, worker, is_link ? "network" : "processor");
    set_slowness(cluster, worker, recent_slowness(worker));
    if (worst == nullptr || recent_slowness(worker) > recent_slowness(*worst)) worst = &worker;
  }
  if (worst != nullptr) tell_of_straggler(cluster, job, *worst);
}

double usual_pace(Cluster& cluster) {
  if (cluster.probes_until_recount-- > 0) return cluster.usual_pace;
  std::vector<double> paces;
  for (const auto& [name, worker] : cluster.workers)
    if (worker.sound_pace > 0) paces.push_back(worker.sound_pace);
  cluster.probes_until_recount = std::ssize(paces) / kRecountsOfUsualPace;
  return cluster.usual_pace = median(std::move(paces));
}

}  // namespace

void measure_speeds(Cluster& cluster, Job& job) {
  LiveAttempt& run = *job.run;
  // A disk may be that of any worker, which can be removed before the next save.
  std::erase_if(run.slow_disks,
                [&](const auto& entry) { return !cluster.workers.contains(entry.first); });
  if (job.seconds_per_step <= 0 || !std::ranges::all_of(run.statuses, [](const auto& status) {
        return status.phase == SolverPhase::stepping && status.busy_seconds_per_step > 0;
      }))
    return;
  // The ranks report only once in each period.
  if (run.seconds_measured++ % static_cast<Index>(heartbeat_seconds(cluster)) == 0)
    run.costs = costs_of(job);
  const std::vector<double>& costs = run.costs;
  const double usual = median(costs);
  // The median step hides a machine that is held up in bursts.
  const double step = std::max(job.seconds_per_step, std::ranges::max(costs));
  if (costs.size() < 2 || step < kShortestTellingStep) {
    for (Worker* const worker : run.members) worker->times.clear();
    run.overhead = 0;
    return;
  }

  const std::vector<double> delays = link_delays(cluster, job, costs, usual, step);
  std::vector<double> times;
  double busiest = 0;
  for (std::size_t rank = 0; rank < costs.size(); ++rank) {
    const Worker& worker = *run.members[rank];
    const auto ranks = static_cast<double>(worker.claim->ranks.size());
    // Ranks that share a machine with cores to spare would make it seem fast.
    const double least = ranks > 1 ? std::min(slowness_of(cluster, worker), 1.0) : 0;
    times.push_back(std::max((costs[rank] + delays[rank] / ranks) / usual, least));
    busiest = std::max(busiest, ranks * times.back());
  }
  run.overhead = std::max(step / usual - busiest, 0.0);
  for (Rank rank; rank.value < std::ssize(times); ++rank) {
    Worker& worker = *run.members[rank.value];
    if (rank != *worker.claim->ranks.begin()) continue;
    const bool has_slow_disk = worker.record.slow == "disk" && is_slow(cluster, worker);
    if (std::ssize(worker.times) == kSecondsReplayed) worker.times.erase(worker.times.begin());
    worker.times.push_back(
        static_cast<float>(has_slow_disk ? kSlowDiskSlowness * busiest : times[rank.value]));
    learn(cluster, worker);
  }
  name_stragglers(cluster, job, costs, delays, usual);
  cluster.touch_roster_within(kStoreSpeedsSeconds);
}

// The longer it has been known to be slow, the longer that is remembered. A link can show only in
// a job that it has recovered, so it is tried again sooner.
double slowness_of(const Cluster& cluster, const Worker& worker) {
  const WorkerRecord& record = worker.record;
  if (record.speed == 0) return 1;
  const double known_for = worker.is_named() ? record.measured - record.slow_since : 0;
  const double half_life = std::max(std::max(1.5 * known_for, kShortestHalfLife),
                                    record.slow == "network" ? 0 : kIdleMemorySeconds);
  return std::pow(record.speed, -std::exp2(-age_of_speed(cluster, worker) / half_life));
}

bool is_slow(const Cluster& cluster, const Worker& worker) {
  if (worker.is_named()) return slowness_of(cluster, worker) >= kSoundSlowness;
  return !worker.record.slow.empty() &&
         cluster.steady_date() < worker.record.slow_since + kIdleMemorySeconds;
}

void mark_slow(Cluster& cluster, Worker& worker, const std::string& resource) {
  worker.record.slow = resource;
  worker.record.slow_since = cluster.steady_date();
  cluster.touch_roster_within(kStoreMarksSeconds);
}

void remember_as_it_left(Cluster& cluster, Worker& worker) {
  if (worker.times.empty()) return;
  set_slowness(cluster, worker, std::max(slowness_of(cluster, worker), recent_slowness(worker)));
  cluster.touch(Singleton::roster);
}

Past past_of(const Cluster& cluster, const Job& job) {
  const LiveAttempt& run = *job.run;
  Past past{.seconds = run.seconds_measured, .overhead = run.overhead};
  for (Rank rank; const Worker* worker : run.members) {
    const std::set<Rank>& own = worker->claim->ranks;
    past.loads.push_back({.times = worker->times,
                          .slowness = slowness_of(cluster, *worker),
                          .place = 1 + std::distance(own.begin(), own.find(rank)),
                          .is_faulty = worker->is_named() && is_slow(cluster, *worker),
                          .must_move = worker->record.drained || worker->leaving});
    ++rank;
  }
  return past;
}

bool should_be_timed(const Cluster& cluster, const Worker& worker) {
  if (!worker.idle) return false;
  // Workers of one machine would only time each other, and take their job's cores to do it.
  const bool is_large =
      std::ssize(cluster.workers) >= kFewestWithSpares && !cluster.domains.share_a_machine;
  if (is_large && worker.timed_until > cluster.now) return true;
  if (!worker.probed) return is_large || slowness_of(cluster, worker) > kWorthProbing;
  return (worker.is_named() && *worker.probed >= kSoundSlowness) ||
         (is_large &&
          age_of_speed(cluster, worker) > kHeartbeatsBetweenTimings * heartbeat_seconds(cluster));
}

void order_timings(Cluster& cluster) {
  for (const auto& [name, worker] : cluster.workers)
    if (worker.idle && worker.up() && should_be_timed(cluster, worker) &&
        (!worker.probed || age_of_speed(cluster, worker) > kOverdueSeconds))
      cluster.to_order.insert(name);
}

// The task cannot see all that slows a job, such as a link. So a better timing takes off only the
// slowness that a worse one had shown.
void take_probe(Cluster& cluster, Worker& worker, double pace) {
  if (!should_be_timed(cluster, worker)) return;
  const double timed = usual_pace(cluster) / pace;
  const double before = worker.probed.value_or(timed);
  const double kept = std::exp2(-age_of_speed(cluster, worker) / kHalfLifeOfATiming);
  const double shown = worker.probed.emplace(timed * std::pow(before / timed, kept));
  const double known = worker.record.speed == 0 ? 0 : slowness_of(cluster, worker);
  set_slowness(cluster, worker, std::max(known * shown / before, shown));
  if (!worker.is_named() || is_slow(cluster, worker)) return;
  cluster.notes.push_back(fmt::format("worker {} is no longer slow", worker.name()));
  mark_slow(cluster, worker, "");
}

std::optional<double> seconds_left(const Job& job, const TimeSettings& end, const Row& row) {
  if (job.seconds_per_step <= 0 || row.dt <= 0) return std::nullopt;
  double steps = std::numeric_limits<double>::infinity();
  if (end.steps) steps = static_cast<double>(*end.steps - row.step);
  if (end.end_time) steps = std::min(steps, (*end.end_time - row.time) / row.dt);
  return std::max(steps, 0.0) * job.seconds_per_step;
}

void charge_pause(Cluster& cluster, Job& job, double seconds) {
  double& repaid = job.progress().pauses_repaid;
  repaid = std::max(repaid, cluster.steady_date()) + seconds / kPauseBudget;
  cluster.touch(job.id);
}

}  // namespace millrace::leader
