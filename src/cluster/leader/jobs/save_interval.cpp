#include "cluster/leader/jobs/save_interval.hpp"

#include <cmath>

namespace millrace::leader {
namespace {

constexpr double kDay = 24 * 3600;
constexpr double kHalfLifeSeconds = 2 * kDay;
// A cluster that has seen nothing expects a machine to fail twice a year. That counts for only a
// tenth of a failure, so the first real one outweighs it.
constexpr double kPresumedFailures = 0.1;
constexpr double kPresumedMachineSeconds = kPresumedFailures * 180 * kDay;
// So that two failures close together do not make a job save without rest.
constexpr double kPresumedCalmSeconds = 20;
constexpr double kGapsThatEndASpell = 6;  // so long a calm would come by chance one time in 400
constexpr std::size_t kRemembered = 8;    // saves, and gaps between failures
constexpr Index kMostHalvings = 4;

// Of the job's time. Only frequent failures make saves take more than the most. Below the least,
// rarer saves gain too little to be worth older results.
constexpr double kMostShare = 0.018;
constexpr double kLeastShare = 0.005;
constexpr double kShortestInterval = 10;  // or this share of the time between failures:
constexpr double kShortestShareOfAGap = 0.25;
constexpr double kLongestInterval = 1800;
// These three hold until a save has been timed.
constexpr double kGuessedSecondsPerPoint = 0.5e-6;
constexpr double kFirstIntervalInCosts = 40;
constexpr double kLongestFirstInterval = 60;
// Of the time to commit: what a save is taken to cost before that is measured, and at the least.
constexpr double kPresumedLoss = 0.25;
constexpr double kLeastLoss = 0.05;
// A paced save commits 10 to 20 s later, which each failure then costs.
constexpr double kFrequentFailureSeconds = 1200;

template <class T>
void remember(std::vector<T>& list, const T& entry) {
  list.push_back(entry);
  if (list.size() > kRemembered) list.erase(list.begin());
}

double guess_cost(Index points) { return kGuessedSecondsPerPoint * static_cast<double>(points); }

double first_interval(Index points) {
  return std::clamp(kFirstIntervalInCosts * guess_cost(points), kShortestInterval,
                    kLongestFirstInterval);
}

// One measurement is noisy, so this is a mean, in which a presumption counts as one more. A save
// cannot cost more than its time to commit. A change of leader can make that much longer, so the
// shortest recent one is the best bound.
double cost_of(std::span<const SaveTiming> timings) {
  const double most = std::ranges::min(timings, {}, &SaveTiming::to_commit).to_commit;
  double sum = 0;
  for (const SaveTiming& timing : timings) sum += std::clamp(timing.lost, -most, most);
  const auto count = static_cast<double>(timings.size());
  const double presumed = std::max(kPresumedLoss * most, sum / count);
  return std::max((sum + presumed) / (count + 1), kLeastLoss * most);
}

}  // namespace

void watch_for_failures(Cluster& cluster, double seconds) {
  FailureCount& count = cluster.ledger.failures;
  const double fading = std::exp2(-seconds / kHalfLifeSeconds);
  count.failures *= fading;
  count.machine_seconds *= fading;
  for (const auto& [id, job] : cluster.jobs)
    if (job.run)
      count.machine_seconds += seconds * static_cast<double>(job.next.attempt->machines());
}

void count_failure(Cluster& cluster, Job& job) {
  // One that never stepped has lost nothing, and most likely met the same fault again.
  const auto has_stepped = [&](const SolverStatus& status) {
    return status.step > job.next.attempt->from;
  };
  if (!job.run || std::ranges::none_of(job.run->statuses, has_stepped)) return;
  cluster.ledger.failures.failures += 1;
  cluster.touch(Singleton::ledger);

  Progress& progress = job.progress();
  const double stopped = cluster.steady_date() - job.run->seconds_without_a_row(cluster.now);
  if (progress.calm_since)
    remember(progress.calm_spells, std::max(stopped - *progress.calm_since, 0.0));
  progress.calm_since = cluster.steady_date();
}

void count_from_first_row(const Cluster& cluster, Job& job) {
  std::optional<double>& since = job.progress().calm_since;
  if (since && job.setbacks > 0) since = cluster.steady_date();
}

bool take_timing(Job& job, const SaveTiming& timing) {
  std::vector<SaveTiming>& timings = job.progress().save_timings;
  if (!timings.empty() && timings.back().step == timing.step) return false;
  remember(timings, timing);
  return true;
}

// The cluster's count takes a day to follow a spell of failures. So the job's own last one, two and
// more are each taken as a sample too, and the worst holds: saving too often costs far less than
// saving too seldom. A sample begins with a failure, which therefore counts as half.
double seconds_between_failures(const Cluster& cluster, const Job& job) {
  const FailureCount& count = cluster.ledger.failures;
  double least = (count.machine_seconds + kPresumedMachineSeconds) /
                 (count.failures + kPresumedFailures) /
                 static_cast<double>(job.next.attempt->machines());
  const Progress& progress = job.progress();
  if (!progress.calm_since) return least;
  const double calm = std::max(cluster.steady_date() - *progress.calm_since, 0.0);
  double before = kPresumedCalmSeconds, failures = 0.5;
  least = std::min(least, (before + calm) / failures);
  for (auto spell = progress.calm_spells.rbegin(); spell != progress.calm_spells.rend(); ++spell) {
    before += *spell;
    ++failures;
    if (calm < kGapsThatEndASpell * before / failures)
      least = std::min(least, (before + calm) / failures);
  }
  return least;
}

// Saves cost `cost / interval` of the time, and failures `interval / 2` each. Their sum is least at
// the interval below (Young, 1974).
double save_interval(std::span<const SaveTiming> timings, Index points, double between_failures) {
  const double cost = timings.empty() ? guess_cost(points) : cost_of(timings);
  const double best = std::sqrt(2 * cost * between_failures);
  const double longest = std::clamp(kLongestInterval, cost / kMostShare, cost / kLeastShare);
  const double shortest = std::min(kShortestInterval, kShortestShareOfAGap * between_failures);
  const double wanted = std::max(std::min(best, longest), shortest);
  // One timing cannot tell a dear save from one that met an outage, and only another save can
  // correct it. So each may do no more than double the interval, until there are enough.
  if (timings.size() == kRemembered) return wanted;
  return std::min(wanted, std::ldexp(first_interval(points), static_cast<int>(timings.size())));
}

std::optional<double> save_interval(const Cluster& cluster, const Job& job) {
  const Case& settings = job.spec().settings;
  if (settings.checkpoint.every_seconds || settings.checkpoint.every_steps) return std::nullopt;
  const AttemptRecord& attempt = *job.next.attempt;
  const Index points = settings.grid.points() / attempt.layout.ranks();
  // Failures at even gaps could otherwise come just before each first commit, for ever.
  const auto halvings = static_cast<int>(std::clamp<Index>(job.setbacks - 1, 0, kMostHalvings));
  const double interval =
      save_interval(job.progress().save_timings, points,
                    std::ldexp(seconds_between_failures(cluster, job), -halvings));
  return job.progress().saved() == attempt.from ? std::min(interval, first_interval(points))
                                                : interval;
}

// A worker that has been told to end waits for the save in flight, if it has a rank or a copy.
void choose_pace_of_saves(Cluster& cluster) {
  std::set<JobId> awaited;
  for (const auto& [name, worker] : cluster.workers) {
    if (!worker.leaving || !worker.up()) continue;
    if (worker.claim) awaited.insert(worker.claim->id.job);
    for (const DatasetId& id : worker.inventory) awaited.insert(id.job);
  }
  for (auto& [id, job] : cluster.jobs)
    if (job.run)
      job.run->hurries_saves =
          awaited.contains(id) || seconds_between_failures(cluster, job) < kFrequentFailureSeconds;
}

}  // namespace millrace::leader
