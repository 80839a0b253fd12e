#include "cluster/leader/machines/pace_setters.hpp"

#include <cmath>
#include <numeric>

#include "base/quantile.hpp"
#include "cluster/leader/jobs/events.hpp"
#include "cluster/leader/machines/health.hpp"
#include "cluster/leader/machines/stragglers.hpp"

namespace millrace::leader {
namespace {

// A machine must have been this much slower than the median in both halves of the samples. Quick
// wander is forgotten within about 6 s, so it seldom passes both.
constexpr std::size_t kSamples = 28;
constexpr double kLeastSlowdown = 1.3;
// A save loads machines unequally, so samples leave out this part of each.
constexpr double kSaveFrom = 1;
constexpr double kSaveUntil = 20;
constexpr double kSettlingSeconds = 12;  // so do the first steps after a start or a takeover
// What a spare is taken to need, over what is remembered of it; that fades with this half-life.
constexpr double kDoubtOfSpares = 1.15;
constexpr double kMemorySeconds = 60;
// The step must shorten by this share, and repay the takeover within this time.
constexpr double kLeastGain = 0.08;
constexpr double kRepaySeconds = 60;
// After a takeover that gained less than this share of its promise, the next waits ever longer.
constexpr double kShareOfPromise = 0.3;
constexpr double kFirstGapSeconds = 60;
constexpr double kLongestGapSeconds = 1800;

using Samples = std::deque<std::vector<double>>;

struct Candidate {
  Index rank = 0;
  double slowdown = 1;
};

std::vector<double> mean_of(const Samples& samples, std::size_t first, std::size_t count) {
  std::vector<double> mean(samples.front().size());
  for (std::size_t place = first; place < first + count; ++place)
    for (std::size_t rank = 0; rank < mean.size(); ++rank)
      mean[rank] += samples[place][rank] / static_cast<double>(count);
  return mean;
}

// The slowest first.
std::vector<Candidate> candidates_in(const Job& job) {
  const Samples& samples = job.run->samples;
  const std::vector<double> older = slowdowns_of(job, mean_of(samples, 0, kSamples / 2));
  const std::vector<double> newer = slowdowns_of(job, mean_of(samples, kSamples / 2, kSamples / 2));
  const std::vector<double> latest = slowdowns_of(job, samples.back());
  std::vector<Candidate> candidates;
  for (Index rank = 0; rank < std::ssize(older); ++rank)
    if (std::min({older[rank], newer[rank], latest[rank]}) >= kLeastSlowdown)
      candidates.push_back({rank, std::min(newer[rank], (older[rank] + newer[rank]) / 2)});
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::slowdown);
  return candidates;
}

double expected_slowdown(const Cluster& cluster, const Worker& spare) {
  const double remembered = 1 / known_speed(cluster, spare).value_or(1);
  const double weight = std::exp2((spare.measured_at - cluster.now) / kMemorySeconds);
  return kDoubtOfSpares * (1 + (remembered - 1) * weight);
}

// The mean time of the busiest rank, had each rank's time been multiplied by its factor.
double pace_of(const Samples& samples, std::span<const double> factors) {
  double sum = 0;
  for (const std::vector<double>& busy : samples)
    sum += std::transform_reduce(
        busy.begin(), busy.end(), factors.begin(), 0.0,
        [](double a, double b) { return std::max(a, b); }, std::multiplies());
  return sum / static_cast<double>(samples.size());
}

double pace_of(const Samples& samples) {
  return pace_of(samples, std::vector(samples.front().size(), 1.0));
}

// The handover, which goes at the pace of the slowest machine that leaves, and what its save takes
// from the steps beside it.
double cost_of_takeover(const Cluster& cluster, const Estimate& estimate, double slowdown) {
  const double sending =
      static_cast<double>(estimate.state_bytes) / cluster.machine.network_bytes_per_second;
  return 1 + slowdown * sending + estimate.seconds_per_last_save;
}

void judge_last_swap(Cluster& cluster, Job& job) {
  const Swap swap = *std::exchange(job.run->swap, std::nullopt);
  const double pace = pace_of(job.run->samples);
  const bool has_paid = swap.pace_before - pace > kShareOfPromise * swap.promised_seconds;
  job.swap_gap = has_paid ? 0 : std::clamp(2 * job.swap_gap, kFirstGapSeconds, kLongestGapSeconds);
  job.swap_after = cluster.now + job.swap_gap;
  tell(cluster, job, "machine",
       fmt::format("after the takeover the busiest machine needs {:.3g} s a step, against {:.3g} s "
                   "before{}",
                   pace, swap.pace_before,
                   has_paid ? "" : fmt::format(", so the next waits {:.0f} s", job.swap_gap)));
}

}  // namespace

void sample_pace(Cluster& cluster, Job& job) {
  LiveAttempt& run = *job.run;
  const double saving = run.saves.empty() ? 0 : cluster.now - run.saves.begin()->second.since;
  if (job.next.attempt->takeover || cluster.now - run.measured_since < kSettlingSeconds ||
      (kSaveFrom < saving && saving < kSaveUntil))
    return;
  if (run.samples.size() == kSamples) run.samples.pop_front();
  std::vector<double>& busy = run.samples.emplace_back();
  for (const SolverStatus& status : run.statuses) busy.push_back(status.busy_seconds_per_step);
  run.has_new_sample = true;
  if (run.swap && run.samples.size() == kSamples) judge_last_swap(cluster, job);
}

std::optional<Relief> relieve_pace_setters(Cluster& cluster, Job& job,
                                           std::span<Worker* const> spares) {
  LiveAttempt& run = *job.run;
  if (!std::exchange(run.has_new_sample, false) || run.samples.size() < kSamples ||
      cluster.now < std::max(job.swap_after, job.rested_at) || spares.empty())
    return std::nullopt;
  std::vector<Worker*> best_first(spares.begin(), spares.end());
  std::erase_if(best_first,
                [&](const Worker* spare) { return !spare->has(job.next.attempt->arithmetic); });
  std::ranges::stable_sort(best_first, {},
                           [&](const Worker* spare) { return expected_slowdown(cluster, *spare); });

  Relief relief{{job.next.attempt->layout, run.members}};
  std::vector<double> factors(run.members.size(), 1);
  std::vector<Candidate> leaving = candidates_in(job);
  for (std::size_t place = 0; place < leaving.size(); ++place) {
    const auto [rank, slowdown] = leaving[place];
    const double factor =
        place < best_first.size() ? expected_slowdown(cluster, *best_first[place]) / slowdown : 1;
    if (factor > 1 - kLeastGain) {
      leaving.resize(place);
      break;
    }
    factors[rank] = factor;
    relief.crew.workers[rank] = best_first[place];
  }
  if (leaving.empty()) return std::nullopt;

  const double before = pace_of(run.samples), gained = before - pace_of(run.samples, factors);
  const double gain = gained / std::max(job.seconds_per_step, before);
  if (gain <
      std::max(kLeastGain,
               cost_of_takeover(cluster, run.estimate, leaving.front().slowdown) / kRepaySeconds))
    return std::nullopt;
  std::set<NodeName> names;
  for (const auto& [rank, slowdown] : leaving) {
    names.insert(run.members[rank]->name());
    run.members[rank]->record.speed = 1 / slowdown;
  }
  run.swap = {before, gained};
  run.samples.clear();
  relief.cause = fmt::format(
      "replacing {}, which set its pace at up to {:.1f} times the median machine's time; a step "
      "should be {:.0f}% shorter",
      list_of(names), leaving.front().slowdown, 100 * gain);
  return relief;
}

}  // namespace millrace::leader
