#include "leader/balance.hpp"

#include <algorithm>
#include <numeric>

#include "leader/stragglers.hpp"

namespace millrace::leader {
namespace {

// A new layout changes the bits, so it must be worth this share of the step,
constexpr double kLeastGain = 0.08;
// by a difference between machines that the work near the walls cannot explain,
constexpr double kLeastSpread = 1.3;
// which has lasted this long,
constexpr double kUnevenSeconds = 40;
// in steps long enough for a block's size to outweigh the scheduler's noise and fixed costs.
constexpr double kLeastBusySeconds = 2e-3;
constexpr double kFirstGapSeconds = 45;  // doubled by each change, so that none can oscillate
constexpr double kCalmSeconds = 3600;    // after which the gap is forgotten
constexpr double kLongestRestSeconds = 600;
constexpr Index kCountsTried = 4;
constexpr std::size_t kShapesTried = 4;

struct Machine {
  NodeName name;
  double cost = 0;     // busy seconds a step for one x-line
  double held_up = 0;  // seconds a step by which a slow network delays it
};

// Predicts a step from what was measured: the busiest machine's time, and the rest of the step
// scaled as the cost model scales it.
class Predictor {
 public:
  Predictor(const Cluster& cluster, const Job& job, double held_up)
      : figures_(cluster.machine), settings_(job.spec().settings) {
    const Layout& present = job.next.attempt->layout;
    settings_.solver.scheme = present.scheme;
    const std::vector<double>& busy = job.run->busy;
    const double rest = mean_step_seconds(job) - *std::max_element(busy.begin(), busy.end());
    const double modelled = messaging_seconds(present);
    if (modelled > 0) messaging_scale_ = std::max(rest - held_up, 0.0) / modelled;
  }

  void try_layout(const Layout& even, const std::vector<Machine>& machines) {
    std::vector<double> speeds;
    speeds.reserve(machines.size());
    for (const Machine& machine : machines) speeds.push_back(1 / machine.cost);
    const double usual = median(speeds);
    for (double& speed : speeds) speed /= usual;
    Rebalance trial{cut_by_speed(settings_, even, speeds, figures_)};
    double busiest = 0, held_up = 0;
    for (std::size_t rank = 0; rank < machines.size(); ++rank) {
      trial.members.push_back(machines[rank].name);
      busiest = std::max(busiest, machines[rank].cost * lines_of(trial.layout, rank));
      held_up = std::max(held_up, machines[rank].held_up);
    }
    const double seconds = busiest + held_up + messaging_scale_ * messaging_seconds(trial.layout);
    if (seconds >= best_seconds) return;
    best_seconds = seconds;
    best = std::move(trial);
  }

  // Cuts run right across the grid, so machines of like speed should share a row or a column.
  void try_machines(const std::vector<Machine>& fastest_first) {
    for (const Layout& even : cheapest_shapes(std::ssize(fastest_first))) {
      try_layout(even, fastest_first);
      if (even.rows() == 1 || even.columns() == 1) continue;
      std::vector<Machine> by_column(fastest_first.size());
      for (Index i = 0; i < even.ranks(); ++i)
        by_column[even.rank(i % even.rows(), i / even.rows()).value] = fastest_first[i];
      try_layout(even, by_column);
    }
  }

  Rebalance best;
  double best_seconds = std::numeric_limits<double>::infinity();

 private:
  double messaging_seconds(const Layout& layout) const {
    MachineFigures instant = figures_;
    instant.arithmetic_speed = 1e9;
    return estimate(settings_, layout, instant).seconds_per_step;
  }

  std::vector<Layout> cheapest_shapes(Index count) const {
    std::multimap<double, Layout> by_cost;
    Case pinned = settings_;
    for (Index rows = 1; rows <= count; ++rows) {
      if (count % rows != 0) continue;
      pinned.resources.layout = {rows, count / rows};
      if (const auto layout = choose_layout(pinned, count, figures_))
        by_cost.emplace(estimate(settings_, *layout, figures_).seconds_per_step, *layout);
    }
    std::vector<Layout> shapes;
    for (const auto& [cost, layout] : by_cost)
      if (shapes.size() < kShapesTried) shapes.push_back(layout);
    return shapes;
  }

  MachineFigures figures_;
  Case settings_;
  double messaging_scale_ = 0;
};

std::vector<Machine> machines_of(const Job& job) {
  const Run& run = *job.run;
  const std::vector<double> costs = unit_costs(job);
  const double usual_sending = median(run.sending);
  std::vector<Machine> machines;
  for (std::size_t rank = 0; rank < costs.size(); ++rank) {
    const NodeName& name = job.members()[rank].name;
    const Straggler* const straggler = find(run.stragglers, name);
    const bool slow_link = straggler != nullptr && straggler->resource == "network";
    machines.push_back({name, costs[rank], slow_link ? run.sending[rank] - usual_sending : 0});
  }
  return machines;
}

bool is_uneven(const Job& job) {
  const Run& run = *job.run;
  const auto [least, most] = std::minmax_element(run.busy.begin(), run.busy.end());
  const double mean =
      std::accumulate(run.busy.begin(), run.busy.end(), 0.0) / static_cast<double>(run.busy.size());
  const bool slow_link = std::any_of(run.stragglers.begin(), run.stragglers.end(), [](auto& entry) {
    return entry.second.resource == "network";
  });
  return *most > kLeastBusySeconds &&
         (slow_link ||
          (*most > kLeastSpread * *least && *most - mean > kLeastGain * mean_step_seconds(job)));
}

}  // namespace

bool plan_rebalance(Cluster& cluster, Job& job) {
  Run& run = *job.run;
  if (job.spec().settings.resources.layout || run.busy.empty()) return false;
  if (!is_uneven(job)) run.even_at = cluster.now;
  if (cluster.now - job.rebalanced_at > kCalmSeconds + job.rebalance_gap) job.rebalance_gap = 0;
  if (cluster.now - std::max(run.even_at, run.measured_since) < kUnevenSeconds ||
      cluster.now - job.rebalanced_at < job.rebalance_gap ||
      (cluster.now < run.futile_until && run.stragglers.size() <= run.stragglers_planned_for))
    return false;
  run.even_at = cluster.now;
  run.stragglers_planned_for = run.stragglers.size();

  std::vector<Machine> machines = machines_of(job);
  double held_up = 0;
  for (const Machine& machine : machines) held_up = std::max(held_up, machine.held_up);
  Predictor predictor(cluster, job, held_up);
  predictor.try_layout(job.next.attempt->layout, machines);
  std::stable_sort(machines.begin(), machines.end(), [](const Machine& a, const Machine& b) {
    return std::pair(a.held_up, a.cost) < std::pair(b.held_up, b.cost);
  });
  predictor.try_machines(machines);
  // Without the stragglers, or a few more for a count that has a good shape.
  if (const auto slow = std::ssize(run.stragglers); slow > 0) {
    const Index most = std::max(std::ssize(machines) - slow, job.spec().fewest);
    for (Index count = most; count >= job.spec().fewest && count > most - kCountsTried; --count)
      predictor.try_machines({machines.begin(), machines.begin() + count});
  }
  if (predictor.best_seconds > (1 - kLeastGain) * mean_step_seconds(job)) {
    // The search takes seconds on thousands of machines, and would mostly find the same again.
    run.futile_until = cluster.now + std::min(cluster.now - run.began, kLongestRestSeconds);
    return false;
  }

  job.rebalance = std::move(predictor.best);
  job.rebalanced_at = cluster.now;
  job.rebalance_gap = std::max(2 * job.rebalance_gap, kFirstGapSeconds);
  return true;
}

std::optional<double> seconds_left(const Job& job, const TimeSettings& end, const Row& row) {
  if (job.seconds_per_step <= 0 || row.dt <= 0) return std::nullopt;
  double steps = std::numeric_limits<double>::infinity();
  if (end.steps) steps = static_cast<double>(*end.steps - row.step);
  if (end.end_time) steps = std::min(steps, (*end.end_time - row.time) / row.dt);
  return std::max(steps, 0.0) * job.seconds_per_step;
}

}  // namespace millrace::leader
