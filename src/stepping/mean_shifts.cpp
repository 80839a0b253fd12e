#include "stepping/mean_shifts.hpp"

#include <algorithm>

namespace millrace::inline stepping {
namespace {

double weighted_height(const Grid& grid, const Table<double>& weight) {
  double height = 0;
  for (Index j = 0; j < grid.ny(); ++j) height += grid.dy(j) * weight[j];
  return height;
}

}  // namespace

double add_flow_rate(const SweepTables& tables, double rate, MeanProfile& mean) {
  const Table<double>& weight = tables.band.weight();
  const double added = rate / weighted_height(tables.grid, weight);
  for (Index j = 0; j < tables.grid.ny(); ++j) mean[j] += weight[j] * added;
  return added;
}

double restore_momentum(const SweepTables& tables, const SweepTotals& totals, double drift_time,
                        MeanFlow& means) {
  const Grid& grid = tables.grid;
  const Table<double>& weight = tables.band.weight();
  for (const int c : {kU, kW})
    for (Index j = 0; j < grid.ny(); ++j)
      means[c][j] -= weight[j] * drift_time * totals.drift[j].of(c);
  if (!tables.flow.bulk_velocity) return 0;

  const SweepPlan& plan = tables.plan;
  const double time = plan.stages.empty() ? plan.time : plan.stages.back().end_time;
  const double bulk = tables.equations.bulk_velocity(time) - tables.flow.frame_velocity;
  double shortfall = 0;
  for (Index j = 0; j < grid.ny(); ++j) shortfall += grid.dy(j) * (bulk - means[kU][j]);
  return add_flow_rate(tables, shortfall, means[kU]);
}

void restore_bulk(const Case& settings, const MeanFlow& wanted, double most, InPlane& added,
                  MeanFlow& means) {
  const Grid& grid = settings.grid;
  wanted.verify();
  means.verify();
  for (const int c : {kU, kW}) {
    if (c == kU && settings.flow.bulk_velocity) continue;
    double shortfall = 0;
    for (Index j = 0; j < grid.ny(); ++j) shortfall += grid.dy(j) * (wanted[c][j] - means[c][j]);
    double& so_far = added[c == kU ? 0 : 1];
    const double more = std::clamp(shortfall / height_of(grid), -most - so_far, most - so_far);
    for (double& mean : means[c].inside()) mean += more;
    so_far += more;
  }
  means.seal();
}

// A plane gives back what its fluctuations made. What the planes' means made is spread over all of
// them: taken back where it arose, it would make the waves of a buoyant scalar grow. A uniform
// scalar makes nothing in all, so the means count from the first plane's, which keeps round-off
// small.
void restore_scalars(const SweepTables& tables, const SweepTotals& totals, MeanFlow& means) {
  if (tables.plan.stages.empty()) return;
  const Grid& grid = tables.grid;
  for (const ScalarTables& scalar : tables.scalars) {
    const std::vector<ScalarPlane>& planes = totals.scalars[scalar.number];
    const MeanProfile& carried = tables.means[tables.plan.stages.size() - 1][scalar.field];
    const Table<double>& weight = scalar.band.weight();
    double made_by_means = 0;
    for (Index j = 0; j < grid.ny(); ++j)
      made_by_means += grid.dy(j) * (planes[j].mean - planes[0].mean) * planes[j].drift.made_of_one;
    const double spread = made_by_means / weighted_height(grid, weight);
    for (Index j = 0; j < grid.ny(); ++j) {
      const ScalarDrift drift = planes[j].drift;
      means[scalar.field][j] += (planes[j].from_origin - carried[j]) * drift.made_of_one -
                                drift.made - weight[j] * spread;
    }
  }
}

void add_origins(const SweepTables& tables, MeanFlow& means) {
  for (Index field = kComponents; field < means.fields(); ++field)
    for (Index j = 0; j < tables.grid.ny(); ++j) {
      means.remainder(field)[j] = remainder_of_sum(tables.origins[field][j], means[field][j]);
      means[field][j] += tables.origins[field][j];
    }
}

}  // namespace millrace::inline stepping
