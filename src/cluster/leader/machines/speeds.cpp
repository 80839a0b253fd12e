#include "cluster/leader/machines/speeds.hpp"

#include <algorithm>

#include "base/quantile.hpp"
#include "cluster/leader/machines/stragglers.hpp"

namespace millrace::leader {
namespace {

// A solver's figures are means over this long, or over this many steps.
constexpr double kSampleSeconds = 3;
constexpr double kSampleSteps = 3;
// A save keeps machines busy too, and unequally. Samples wait for it, unless it is brief or stuck.
constexpr double kBriefSaveSeconds = 1;
constexpr double kLeastWaitForSave = 10;
constexpr double kSlowLinkSeconds = 20;
constexpr double kDistrustLinksSeconds = 6 * 3600;
constexpr Index kSamplesRemembered = 30;
constexpr double kStoreSpeedsSeconds = 300;

void learn_speeds(Cluster& cluster, const Job& job, std::span<const double> costs, bool outright) {
  const double unit = cost_of_unit_speed(cluster, job, costs);
  for (std::size_t rank = 0; rank < costs.size(); ++rank) {
    Worker& worker = *job.run->members[rank];
    double& speed = worker.record.speed;
    worker.speed_samples = speed == 0 ? 1 : std::min(worker.speed_samples + 1, kSamplesRemembered);
    speed +=
        (unit / costs[rank] - speed) / static_cast<double>(outright ? 1 : worker.speed_samples);
  }
}

}  // namespace

void take_sample(Cluster& cluster, Job& job) {
  Run& run = *job.run;
  const double interval = std::max(kSampleSeconds, kSampleSteps * job.seconds_per_step);
  const bool saving =
      !run.saves.empty() && cluster.now - run.saves.begin()->second.since > kBriefSaveSeconds;
  const double last = run.samples.empty() ? run.measured_since : run.samples.back().at;
  if (saving && cluster.now - last < kLeastWaitForSave + run.estimate.seconds_per_save)
    run.disturbed_at = cluster.now;
  if (cluster.now - std::max(last, run.disturbed_at) < interval - kHeartbeatSeconds / 4) return;

  Sample& sample = run.samples.emplace_back(Sample{cluster.now, interval, job.seconds_per_step});
  for (const SolverStatus& status : run.statuses)
    sample.busy.push_back(status.busy_seconds_per_step);
  const std::vector<double> costs = costs_of(run, sample.busy);
  const double usual_sending = median(run.sending);
  for (const Rank rank : ranks_with_slow_links(cluster, job))
    sample.busy[rank.value] += std::max(run.sending[rank.value] - usual_sending, 0.0);
  sample.step = std::max(sample.step, std::ranges::max(sample.busy));
  if (std::ssize(run.samples) > kMostSamples) run.samples.pop_front();
  if (sample.step < kShortestTellingStep) return;

  learn_speeds(cluster, job, costs, false);
  ++run.samples_taken;
  cluster.touch_roster_within(kStoreSpeedsSeconds);
}

std::vector<Rank> ranks_with_slow_links(const Cluster& cluster, const Job& job) {
  if (cluster.now - job.links_misled_at < kDistrustLinksSeconds) return {};
  std::vector<Rank> ranks;
  for (const auto& [node, straggler] : job.run->stragglers)
    if (straggler.resource == "network" && cluster.now - straggler.since >= kSlowLinkSeconds)
      ranks.push_back(cluster.workers.at(node).claim->rank);
  return ranks;
}

void remember_speeds(Cluster& cluster, const Job& job, std::span<const double> costs) {
  learn_speeds(cluster, job, costs, true);
  cluster.touch(Singleton::roster);
}

std::optional<double> known_speed(const Cluster& cluster, const Worker& worker) {
  const bool is_forgiven = !worker.record.slow.empty() && !is_slow(cluster, worker);
  if (worker.record.speed == 0 || is_forgiven) return std::nullopt;
  return worker.record.speed;
}

double cost_of_unit_speed(const Cluster& cluster, const Job& job, std::span<const double> costs) {
  std::vector<double> by_known;
  for (std::size_t rank = 0; rank < costs.size(); ++rank)
    if (const auto speed = known_speed(cluster, *job.run->members[rank]))
      by_known.push_back(costs[rank] * *speed);
  return median(by_known.empty() ? std::vector(costs.begin(), costs.end()) : by_known);
}

bool is_on_one_host(std::span<Worker* const> workers) {
  return std::ranges::all_of(
      workers, [&](const Worker* worker) { return worker->host() == workers.front()->host(); });
}

std::vector<double> costs_of(const Run& run, std::vector<double> busy) {
  for (std::size_t rank = 0; rank < busy.size(); ++rank) busy[rank] /= run.work[rank];
  return busy;
}

}  // namespace millrace::leader
