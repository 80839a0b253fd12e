#include "cluster/leader/runs/placing.hpp"

#include <algorithm>

#include "cluster/leader/crews/staffing.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/speeds.hpp"
#include "cluster/leader/runs/takeover.hpp"

namespace millrace::leader {
namespace {

constexpr double kLeastPauseSeconds = 1;
constexpr double kHour = 3600;
constexpr Index kLeastBytesToRehearse = 20 << 20;  // of a rank's state
constexpr double kStandbySeconds = 60;
constexpr Index kRanksForEachTimedSpare = 4;

using Workers = std::vector<Worker*>;

// The job's machines, each once.
struct Members {
  Workers sound;
  Workers faulty;  // the least slow first
  Workers going;
};

// The first that could each take a rank, and no more than the job has ranks.
Workers spares_among(const Cluster& cluster, const Job& job, std::span<Worker* const> idle,
                     Room room) {
  Workers spares;
  for (Worker* const worker : idle) {
    if (spares.size() == job.members().size()) break;
    if (worker->has(job.next.attempt->arithmetic) &&
        !(worker->record.slow == "disk" && is_slow(cluster, *worker)) &&
        room.take(*worker, job.run->estimate))
      spares.push_back(worker);
  }
  return spares;
}

Members members_of(const Cluster& cluster, const Job& job, const Past& past) {
  Members members;
  for (std::size_t rank = 0; const Load& load : past.loads) {
    Worker* const worker = job.run->members[rank++];
    if (load.place > 1) continue;
    (load.must_move   ? members.going
     : load.is_faulty ? members.faulty
                      : members.sound)
        .push_back(worker);
  }
  sort_quickest_first(cluster, members.faulty);
  return members;
}

// As many of the sound members and the spares as the job has ranks, and of the faulty only those
// that it cannot do without. Nothing if those keep its layout.
std::optional<Crew> smaller_crew(Cluster& cluster, Job& job, const Members& members,
                                 const Workers& spares) {
  const Layout& layout = job.next.attempt->layout;
  const Index fewest = job.spec().fewest;
  Workers pool = members.sound;
  for (Worker* const spare : spares)
    if (std::ssize(pool) < layout.ranks() && !is_slow(cluster, *spare)) pool.push_back(spare);
  for (Worker* const member : members.faulty)
    if (std::ssize(pool) < fewest) pool.push_back(member);
  if (std::ssize(pool) >= layout.ranks()) return std::nullopt;
  return choose_crew(cluster, job, pool, fewest);
}

Lineup lineup_of(const Cluster& cluster, const Job& job, const Crew& crew) {
  const std::set<const Worker*> chosen(crew.workers.begin(), crew.workers.end());
  const double cells = static_cast<double>(job.next.attempt->layout.ranks()) /
                       static_cast<double>(crew.layout.ranks());
  // A cheaper shape is the planner's to choose, and no reason to leave a machine.
  Lineup lineup{
      .newcomers = 0,
      .work = std::max(
          cells, estimate(job.spec().settings, crew.layout, cluster.machine).seconds_per_step /
                     job.run->estimate.seconds_per_step)};
  for (const Worker* member : job.run->members) lineup.stays.push_back(chosen.contains(member));
  for (const Worker* worker : chosen)
    if (!worker->claim)
      lineup.newcomers = std::max(lineup.newcomers, slowness_of(cluster, *worker));
  return lineup;
}

// The last takeover's pause is the best guide to the next, until it has been paid off. Otherwise a
// long one would rule out the very move that could correct it.
Options costs_of(const Cluster& cluster, const Job& job) {
  const Estimate& estimate = job.run->estimate;
  const std::vector<TakeoverSummary>& past = job.next.attempt->past_takeovers;
  const double passage = kLeastPauseSeconds + static_cast<double>(estimate.state_bytes) /
                                                  cluster.machine.network_bytes_per_second;
  const double owed =
      kPauseBudget * std::max(job.progress().pauses_repaid - cluster.steady_date(), 0.0);
  Options options{.takeover_pause = owed > 0 && !past.empty() ? past.back().seconds : passage,
                  .restart_pause = passage + estimate.seconds_per_last_save,
                  .owed = owed};
  options.left = seconds_left(job, job.spec().settings.time, job.log.last()).value_or(options.left);
  return options;
}

// Those that are ready already stay so, since the estimates of spares differ little.
void stand_by(const Cluster& cluster, const Job& job, std::vector<Offer> offers) {
  if (job.run->estimate.state_bytes < kLeastBytesToRehearse) return;
  std::stable_partition(offers.begin(), offers.end(),
                        [&](const Offer& offer) { return stands_by(cluster, *offer.worker, job); });
  Index wanted = std::max<Index>(spares_wanted(std::ssize(job.members())), 1);
  for (const auto& [worker, opening] : offers) {
    const bool is_taken = worker->standby_until > cluster.now && worker->standby_for != job.id;
    if (opening.doubles_up || is_taken || is_slow(cluster, *worker)) continue;
    const bool is_wanted = wanted-- > 0;
    worker->standby_for = job.id;
    worker->standby_until = is_wanted ? cluster.now + kStandbySeconds : kLongAgo;
  }
}

bool is_getting_under_way(const Job& job) {
  return std::ranges::count(job.run->statuses, SolverPhase::starting, &SolverStatus::phase) > 0 ||
         job.progress().verified < job.next.attempt->replay_to;
}

std::string cause_of_going(const Workers& going) {
  std::set<NodeName> drained, stopped;
  for (const Worker* worker : going)
    (worker->record.drained ? drained : stopped).insert(worker->name());
  return drained.empty() ? fmt::format("a worker is being stopped: {}", list_of(stopped))
                         : fmt::format("a machine is being drained: {}", list_of(drained));
}

std::string cause_of(const Cluster& cluster, const Choice& choice, const Workers& leaving) {
  std::set<NodeName> names;
  double worst = 0;
  for (const Worker* worker : leaving) {
    names.insert(worker->name());
    worst = std::max(
        worst, slowness_of(cluster, *worker) * static_cast<double>(worker->claim->ranks.size()));
  }
  return fmt::format(
      "{} {}, which needed up to {:.1f} times the median machine's time and had cost {:.0f} s; a "
      "step should be {:.0f}% shorter",
      choice.shrinks ? "for want of a spare, going on without" : "replacing", list_of(names), worst,
      choice.saving.seconds, 100 * choice.saving.share);
}

}  // namespace

void sort_quickest_first(const Cluster& cluster, Workers& workers) {
  std::ranges::stable_sort(workers, {},
                           [&](const Worker* worker) { return slowness_of(cluster, *worker); });
}

void place_ranks(Cluster& cluster, Job& job, std::span<Worker* const> idle, Room room) {
  LiveAttempt& run = *job.run;
  const bool is_forced = must_move(job);
  // The ranks' times are news only once in each period of the heartbeats.
  const auto period = static_cast<Index>(heartbeat_seconds(cluster));
  if (run.seconds_measured - run.seconds_judged < period && !is_forced) return;
  run.seconds_judged = run.seconds_measured;
  const AttemptRecord& attempt = *job.next.attempt;
  const bool only_catches_up = job.life().stop() != Stop::none;
  const Workers spares = spares_among(cluster, job, idle, room);
  if (const Index ranks = attempt.layout.ranks(); ranks >= kFewestWithSpares)
    for (Worker* const spare :
         std::span(spares).first(std::min(std::ssize(spares), ranks / kRanksForEachTimedSpare)))
      spare->timed_until = cluster.now + kStandbySeconds;
  const Past past = past_of(cluster, job);
  const Members members = members_of(cluster, job, past);
  const Index troubled = std::ssize(members.faulty) + std::ssize(members.going);

  Options options = costs_of(cluster, job);
  options.most_doubled = attempt.machines() - job.spec().fewest;
  Workers hosts = spares;
  if (troubled > 0 && options.most_doubled > 0)
    std::ranges::copy_if(members.sound, std::back_inserter(hosts),
                         [&](const Worker* member) { return !is_doubted(cluster, *member); });
  const std::vector<Offer> offers =
      offers_of(cluster, run.members, hosts, room, run.estimate, attempt.layout.ranks());
  stand_by(cluster, job, offers);
  for (const Offer& offer : offers) options.openings.push_back(offer.opening);

  std::optional<Crew> smaller;
  if ((troubled > 0 || attempt.machines() < attempt.layout.ranks()) && !only_catches_up)
    smaller = smaller_crew(cluster, job, members, spares);
  if (smaller) options.smaller = lineup_of(cluster, job, *smaller);

  const std::optional<Choice> choice = choose(past, options);
  run.saving_in_sight = choice ? std::max(choice->saving.share, 0.0) : 0;
  if (!is_forced && !(choice && choice->is_due)) return;

  Crew crew{attempt.layout, run.members};
  Workers leaving;
  if (choice && choice->shrinks) {
    crew = *smaller;
    for (std::size_t rank = 0; rank < past.loads.size(); ++rank)
      if (past.loads[rank].is_faulty || past.loads[rank].place > 1)
        leaving.push_back(run.members[rank]);
  } else if (choice) {
    for (std::size_t turn = 0; const Index rank : choice->movers)
      leaving.push_back(std::exchange(crew.workers[rank], offers[turn++].worker));
  }
  const std::string cause =
      is_forced ? cause_of_going(members.going) : cause_of(cluster, *choice, leaving);
  for (const Worker* worker : leaving)
    if (worker->record.slow == "network") job.left_for_its_link = {worker->name(), cluster.now};

  if (plan_takeover(cluster, job, crew, cause, !is_forced) || only_catches_up) return;
  // It could not stop yet anyway, and by then a takeover may have made that needless.
  if (is_forced && choice && !choice->shrinks && is_getting_under_way(job)) return;
  if (!is_forced) {
    job.move = plan_of(crew);
    reserve(cluster, job, crew);
  }
  stop_at_save(cluster, job, Stop::restart, cause);
}

bool must_move(const Job& job) {
  return std::ranges::any_of(job.run->members, [](const Worker* member) {
    return member->record.drained || member->leaving;
  });
}

bool may_grow(const Cluster& cluster, const Job& job, double share) {
  return share > job.run->saving_in_sight &&
         cluster.steady_date() - job.progress().shrank_at[0] > kHour;
}

}  // namespace millrace::leader
