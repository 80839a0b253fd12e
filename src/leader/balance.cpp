#include "leader/balance.hpp"

#include <algorithm>
#include <numeric>

#include "leader/stragglers.hpp"

namespace millrace::leader {
namespace {

// A new layout changes the bits and costs a restart, so it must be worth this share of the step.
constexpr double kLeastSteadyGain = 0.15;
constexpr double kLeastSevereGain = 0.08;
constexpr double kSevereSeconds = 40;
constexpr double kNoticeable = 0.03;  // of the step
// In shorter steps, the scheduler's noise and fixed costs outweigh a block's size.
constexpr double kLeastBusySeconds = 2e-3;
constexpr double kFirstGapSeconds = 45;  // doubled by each change, so that none can oscillate
constexpr double kCalmSeconds = 3600;    // after which the gap is forgotten
constexpr double kLongestRestSeconds = 600;
constexpr Index kCountsTried = 4;
constexpr std::size_t kShapesTried = 4;

using Order = std::vector<std::size_t>;  // the present rank of each new rank's machine

// What is believed of a job's machines, from one period's measurements.
struct Evidence {
  std::vector<double> costs;    // seconds for a unit of Workload, by rank
  std::vector<double> held_up;  // seconds a step, by a slow link
  double step = 0;
};

// Predicts a step from what was measured: the busiest machine's time, and the rest of the step
// scaled as the cost model scales it. A candidate gains the least that any of the evidence gives.
class Search {
 public:
  Search(const Cluster& cluster, const Job& job, std::vector<Evidence> evidence)
      : figures_(cluster.machine),
        settings_(job.spec().settings),
        present_(job.next.attempt->layout),
        workload_(cluster, job),
        evidence_(std::move(evidence)),
        present_messaging_(std::max(messaging_seconds(present_), 1e-9)),
        in_place_(job.members().size()),
        costs_(in_place_.size()) {
    settings_.solver.scheme = present_.scheme;
    std::iota(in_place_.begin(), in_place_.end(), 0);
    for (const Evidence& each : evidence_)
      for (const std::size_t rank : in_place_) costs_[rank] += each.costs[rank];
  }

  // Leaves out at least `left_out` machines if it leaves out any, and keeps at least `fewest`.
  void run(Index left_out, Index fewest) {
    try_layout(present_, in_place_);
    // A machine that changes rank must fetch its whole block from others.
    margin_ = kNoticeable;
    Order order = in_place_;
    const std::vector<double>& held_up = evidence_.back().held_up;
    std::stable_sort(order.begin(), order.end(), [&](std::size_t a, std::size_t b) {
      return std::pair(held_up[a], costs_[a]) < std::pair(held_up[b], costs_[b]);
    });
    try_machines(order);
    if (left_out == 0) return;
    const Index most = std::max(std::ssize(order) - left_out, fewest);
    for (Index count = most; count >= fewest && count > most - kCountsTried; --count)
      try_machines({order.begin(), order.begin() + count});
  }

  Layout best;
  Order best_order;
  double best_gain = 0;

 private:
  double working_seconds(const Evidence& evidence, const Layout& layout, const Order& order) const {
    double busiest = 0, held_up = 0;
    for (std::size_t rank = 0; rank < order.size(); ++rank) {
      busiest = std::max(busiest, evidence.costs[order[rank]] * workload_.of(layout, rank));
      held_up = std::max(held_up, evidence.held_up[order[rank]]);
    }
    return busiest + held_up;
  }

  void try_layout(const Layout& even, const Order& order) {
    const double usual = median(costs_);
    std::vector<double> speeds(order.size());
    for (std::size_t rank = 0; rank < order.size(); ++rank)
      speeds[rank] = usual / costs_[order[rank]];
    Layout layout = cut_by_speed(settings_, even, speeds, figures_);
    const double messaging = messaging_seconds(layout) / present_messaging_;
    double gain = 1;
    for (const Evidence& each : evidence_) {
      const double working = working_seconds(each, present_, in_place_);
      const double rest = std::max(each.step - working, 0.0);
      gain = std::min(
          gain, 1 - (working_seconds(each, layout, order) + rest * messaging) / (working + rest));
    }
    if (gain <= best_gain + (best_order == in_place_ ? margin_ : 0)) return;
    best = std::move(layout);
    best_order = order;
    best_gain = gain;
  }

  // Cuts run right across the grid, so machines of like speed should share a row or a column.
  void try_machines(const Order& fastest_first) {
    for (const Layout& even : cheapest_shapes(std::ssize(fastest_first))) {
      try_layout(even, fastest_first);
      if (even.rows() == 1 || even.columns() == 1) continue;
      Order by_column(fastest_first.size());
      for (Index i = 0; i < even.ranks(); ++i)
        by_column[even.rank(i % even.rows(), i / even.rows()).value] = fastest_first[i];
      try_layout(even, by_column);
    }
  }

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
  const Layout& present_;
  Workload workload_;
  std::vector<Evidence> evidence_;
  double present_messaging_;
  Order in_place_;
  std::vector<double> costs_;  // summed over the evidence
  double margin_ = 0;
};

// The last few seconds say how slow a severe straggler is. Of the others they show mostly noise.
Evidence severe_evidence(const Cluster& cluster, const Job& job) {
  const Run& run = *job.run;
  const Workload workload(cluster, job);
  const std::vector<double> recent = workload.costs(run.busy);
  const double usual_cost = median(recent), usual_sending = median(run.sending);
  Evidence evidence{std::vector(recent.size(), usual_cost), std::vector(recent.size(), 0.0),
                    mean_step_seconds(job)};
  for (std::size_t rank = 0; rank < recent.size(); ++rank) {
    const Straggler* const straggler = find(run.stragglers, job.members()[rank].name);
    if (straggler == nullptr || !straggler->severe_since) continue;
    if (straggler->resource == "network")
      evidence.held_up[rank] = run.sending[rank] - usual_sending;
    else
      evidence.costs[rank] = recent[rank];
  }
  return evidence;
}

// Empty unless both periods show an imbalance that could be worth a change.
std::vector<Evidence> steady_evidence(const Cluster& cluster, const Job& job) {
  if (job.run->periods.size() < 2 || job.mispredicted) return {};
  std::vector<Evidence> evidence;
  for (const auto& [busy, step] : job.run->periods) {
    const double mean =
        std::accumulate(busy.begin(), busy.end(), 0.0) / static_cast<double>(busy.size());
    if (*std::max_element(busy.begin(), busy.end()) - mean < kLeastSteadyGain * step) return {};
    evidence.push_back({Workload(cluster, job).costs(busy), std::vector(busy.size(), 0.0), step});
  }
  return evidence;
}

// Returns whether to go back to the layout before the last change.
bool judge_trial(Job& job) {
  if (job.trial && job.trial->attempt != job.progress().attempt) job.trial.reset();
  if (!job.trial || job.run->periods.empty()) return false;
  const Trial trial = *std::exchange(job.trial, std::nullopt);
  const double ratio = job.run->periods.front().step / trial.step_before;
  if (ratio > 1 - kNoticeable) job.mispredicted = true;
  if (ratio > 1 + kNoticeable) job.rebalance = trial.before;
  return job.rebalance.has_value();
}

}  // namespace

bool plan_rebalance(Cluster& cluster, Job& job) {
  Run& run = *job.run;
  if (job.spec().settings.resources.layout || run.busy.empty() ||
      *std::max_element(run.busy.begin(), run.busy.end()) < kLeastBusySeconds)
    return false;
  if (judge_trial(job)) return true;

  const Index severe = std::count_if(run.stragglers.begin(), run.stragglers.end(), [&](auto& each) {
    return is_severe(cluster, each.second, kSevereSeconds);
  });
  if (cluster.now - job.rebalanced_at > kCalmSeconds + job.rebalance_gap) job.rebalance_gap = 0;
  if (cluster.now - job.rebalanced_at < job.rebalance_gap ||
      (cluster.now < run.futile_until && severe <= run.severe_planned_for))
    return false;
  std::vector<Evidence> evidence = steady_evidence(cluster, job);
  const bool is_steady = !evidence.empty() && severe <= run.severe_planned_for;
  if (!is_steady && severe == 0) return false;
  if (!is_steady) evidence = {severe_evidence(cluster, job)};
  run.severe_planned_for = severe;

  const double step_before = evidence.back().step;
  Search search(cluster, job, std::move(evidence));
  search.run(severe, job.spec().fewest);
  if (search.best_gain < (is_steady ? kLeastSteadyGain : kLeastSevereGain)) {
    // The search takes seconds on thousands of machines, and would mostly find the same again.
    run.futile_until = cluster.now + std::min(cluster.now - run.began, kLongestRestSeconds);
    return false;
  }

  job.trial = {job.progress().attempt + 1, {job.next.attempt->layout}, step_before};
  for (const Member& member : job.members()) job.trial->before.members.push_back(member.name);
  job.rebalance = {search.best};
  for (const std::size_t rank : search.best_order)
    job.rebalance->members.push_back(job.members()[rank].name);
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
