#include "leader/stragglers.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::leader {
namespace {

constexpr double kSmoothing = 0.2;  // of each second's figure
// A straggler takes this many times as long as the median machine,
constexpr double kSlowdown = 1.5;
// and that costs at least this share of the step.
constexpr double kShareOfStep = 0.15;
constexpr double kNameAfterSeconds = 15;
constexpr double kReplaceAfterSeconds = 30;
constexpr double kRecutAfterSeconds = 45;
constexpr double kRecutGapSeconds = 90;  // times the number of attempts that it has had
constexpr double kRecutGain = 0.1;       // of the step
// In shorter steps, the scheduler's noise and fixed costs outweigh a block's size.
constexpr double kLeastBusySeconds = 2e-3;
constexpr double kNearlyDoneSeconds = 10;

double median(std::vector<double> values) {
  // The lower one, so that of two machines the slower stands out.
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

double cells_of(const Layout& layout, std::size_t rank) {
  return static_cast<double>(layout.block(Rank(static_cast<Index>(rank)), 1).size());
}

// Each rank's busy seconds a step for one x-line of cells.
std::vector<double> unit_costs(const Job& job) {
  std::vector<double> costs = job.run->busy;
  for (std::size_t rank = 0; rank < costs.size(); ++rank)
    costs[rank] /= cells_of(job.next.attempt->layout, rank);
  return costs;
}

void smooth(double& average, double sample) {
  average = average == 0 ? sample : average + kSmoothing * (sample - average);
}

double longest(const std::vector<double>& values) {
  return *std::max_element(values.begin(), values.end());
}

}  // namespace

void measure_speeds(Cluster& cluster, Job& job) {
  Run& run = *job.run;
  const std::size_t ranks = run.statuses.size();
  if (ranks < 2 || job.seconds_per_step <= 0 ||
      !std::all_of(run.statuses.begin(), run.statuses.end(), [](const SolverStatus& status) {
        return status.phase == SolverPhase::stepping && status.busy_seconds_per_step > 0;
      }))
    return;
  run.busy.resize(ranks);
  run.sending.resize(ranks);
  for (std::size_t rank = 0; rank < ranks; ++rank) {
    smooth(run.busy[rank], run.statuses[rank].busy_seconds_per_step);
    smooth(run.sending[rank], run.statuses[rank].send_seconds_per_step);
  }

  const std::vector<double> costs = unit_costs(job);
  const double usual_cost = median(costs);
  const double usual_sending = median(run.sending);
  const double noticeable = kShareOfStep * job.seconds_per_step;
  std::vector<Straggler> found;
  for (std::size_t rank = 0; rank < ranks; ++rank) {
    Worker& worker = cluster.workers.at(job.members()[rank].name);
    const double slowdown = costs[rank] / usual_cost;
    const double sending = run.sending[rank];
    Straggler straggler{worker.name(), "", slowdown, cluster.now};
    if (slowdown > kSlowdown && run.busy[rank] * (1 - 1 / slowdown) > noticeable) {
      straggler.resource = "processor";
    } else if (sending > 2 * kSlowdown * usual_sending && sending - usual_sending > noticeable) {
      straggler.resource = "network";
      straggler.slowdown = job.seconds_per_step /
                           std::max(job.seconds_per_step - sending + usual_sending, run.busy[rank]);
    }
    const bool established = cluster.now - run.began > kNameAfterSeconds;
    if (established) worker.speed = 1 / slowdown;
    if (established) worker.slow.clear();
    if (straggler.resource.empty()) continue;
    for (const Straggler& known : run.stragglers)
      if (known.node == straggler.node) straggler.since = known.since;
    if (cluster.now - straggler.since >= kNameAfterSeconds) worker.slow = straggler.resource;
    found.push_back(std::move(straggler));
  }
  run.stragglers = std::move(found);

  const double spread = longest(run.busy) - median(run.busy);
  if (spread < kRecutGain * job.seconds_per_step)
    run.uneven_since.reset();
  else if (!run.uneven_since)
    run.uneven_since = cluster.now;
}

std::vector<Straggler> stragglers_of(const Cluster& cluster, const Job& job) {
  std::vector<Straggler> named;
  for (const Straggler& straggler : job.run->stragglers)
    if (cluster.now - straggler.since >= kNameAfterSeconds) named.push_back(straggler);
  return named;
}

std::set<NodeName> worth_replacing(const Cluster& cluster, const Job& job,
                                   std::span<Worker* const> spares) {
  std::vector<Straggler> slow = job.run->stragglers;
  std::sort(slow.begin(), slow.end(), [](auto& a, auto& b) { return a.slowdown > b.slowdown; });
  const auto sound = std::count_if(spares.begin(), spares.end(),
                                   [](const Worker* spare) { return spare->slow.empty(); });
  std::set<NodeName> names;
  for (const Straggler& straggler : slow)
    if (std::ssize(names) < sound && cluster.now - straggler.since >= kReplaceAfterSeconds)
      names.insert(straggler.node);
  return names;
}

bool plan_recut(Cluster& cluster, Job& job) {
  Run& run = *job.run;
  const Case& settings = job.spec().settings;
  if (settings.resources.layout || !run.uneven_since ||
      cluster.now - *run.uneven_since < kRecutAfterSeconds ||
      cluster.now - job.recut_at < kRecutGapSeconds || longest(run.busy) < kLeastBusySeconds)
    return false;
  run.uneven_since = cluster.now;
  const std::vector<double> costs = unit_costs(job);
  const double usual_cost = median(costs);
  std::vector<double> speeds;
  for (const double cost : costs) speeds.push_back(usual_cost / cost);
  const Layout cut = cut_by_speed(settings, job.next.attempt->layout, speeds, cluster.machine);

  std::vector<double> busy = costs;
  for (std::size_t rank = 0; rank < busy.size(); ++rank) busy[rank] *= cells_of(cut, rank);
  if (longest(run.busy) - longest(busy) < kRecutGain * job.seconds_per_step) return false;
  job.recut = cut;
  job.recut_at = cluster.now;
  return true;
}

std::optional<double> seconds_left(const Job& job, const TimeSettings& end, const Row& row) {
  if (job.seconds_per_step <= 0 || row.dt <= 0) return std::nullopt;
  double steps = std::numeric_limits<double>::infinity();
  if (end.steps) steps = static_cast<double>(*end.steps - row.step);
  if (end.end_time) steps = std::min(steps, (*end.end_time - row.time) / row.dt);
  return std::max(steps, 0.0) * job.seconds_per_step;
}

bool is_nearly_done(const Job& job) {
  const auto left = seconds_left(job, job.spec().settings.time, job.log.last());
  return left && *left < kNearlyDoneSeconds + 2 * job.run->estimate.seconds_per_save;
}

}  // namespace millrace::leader
