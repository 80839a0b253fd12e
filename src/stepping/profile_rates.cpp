#include "stepping/profile_rates.hpp"

#include <cmath>

#include "physics/band.hpp"

namespace millrace::inline stepping {
namespace {

// A profile is uniform if its range is under this part of its values.
constexpr double kUniform = 1e-6;

// `fluctuation` is the size of the field's departures from its profile. Below the plane `first`,
// solid ground balances the diffusion.
double settling_of(const Grid& grid, const MeanProfile& mean, double diffusivity, double source,
                   double fluctuation, Index first = 0) {
  const Index ny = grid.ny();
  const double bottom = (mean[-1] + mean[0]) / 2, top = (mean[ny - 1] + mean[ny]) / 2;
  double least = std::min(bottom, top), greatest = std::max(bottom, top);
  double change = std::abs(source);
  for (Index j = 0; j < ny; ++j) {
    least = std::min(least, mean[j]);
    greatest = std::max(greatest, mean[j]);
    if (j < first) continue;
    const Links link = links_in_y(grid, kU, j);
    change = std::max(change, diffusivity * std::abs(link.below * (mean[j - 1] - mean[j]) +
                                                     link.above * (mean[j + 1] - mean[j])));
  }
  const double range = std::max({greatest - least, fluctuation, kUniform * std::abs(greatest)});
  return change > 0 ? change / range : 0;
}

}  // namespace

double steepest_shear(const Grid& grid, const MeanFlow& means) {
  double steepest = 0;
  for (Index j = 1; j < grid.ny(); ++j)
    steepest = std::max(steepest, (means.at(j) - means.at(j - 1)).magnitude() / grid.gap(j));
  return steepest;
}

double settling_rate(const Case& settings, const MeanFlow& means, const SweepTotals& totals,
                     double longest_step) {
  const Grid& grid = settings.grid;
  const FlowSettings& flow = settings.flow;
  const double speed = totals.peaks.speed * std::min(grid.dx(), grid.dz());
  const double force = flow.geostrophic_wind ? 0 : flow.pressure_gradient.value_or(0);
  const Index first = planes_of_ground(settings);
  double rate = std::max(settling_of(grid, means[kU], flow.viscosity, force, speed, first),
                         settling_of(grid, means[kW], flow.viscosity, 0, speed, first));
  for (std::size_t n = 0; n < settings.scalars.size(); ++n) {
    const ScalarSettings& scalar = settings.scalars[n];
    const bool held = scalar.values[0] || scalar.values[1];
    const double variance =
        std::ranges::max(totals.scalars[n], {}, &ScalarPlane::variance).variance;
    const double departures =
        std::max(std::sqrt(variance), longest_step * kFaintOfRise * free_rise(settings, scalar));
    rate = std::max(rate, settling_of(grid, means[kComponents + n], scalar.diffusivity(flow),
                                      held ? scalar.source : 0, departures));
  }
  return rate;
}

}  // namespace millrace::inline stepping
