#include "stepping/profile_rates.hpp"

#include <cmath>

#include "case/scales.hpp"
#include "case/terms/forces.hpp"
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

double slope_of(const Polyline& table, StepSpan span) {
  return (table.at(span.from + span.dt) - table.at(span.from)) / span.dt;
}

// That of its magnitudes at the corners, so that a table which changes sign does not cancel.
double mean_size_of(const Polyline& table, StepSpan span) {
  double sum = 0, last = span.from;
  const auto go_to = [&](double next) {
    sum += (next - last) * (std::abs(table.at(last)) + std::abs(table.at(next))) / 2;
    last = next;
  };
  for (const auto& [time, value] : table.points())
    if (time > span.from && time < span.from + span.dt) go_to(time);
  go_to(span.from + span.dt);
  return sum / span.dt;
}

// The part of a source that raises whole planes. The rest makes real fluctuations.
double even_part_of(const CellMap& map) {
  return map.period().x.size() * map.period().z.size() == 1
             ? map.mean_size()
             : std::max({map.least(), -map.greatest(), 0.0});
}

double mean_rise(const Case& settings, const ScalarSettings& scalar, StepSpan span) {
  if (!(span.dt > 0)) return 0;
  double rise = std::abs(scalar.source);
  for (const terms::MappedForce& force : terms::Forces::of(settings))
    if (force.scalar == scalar.name && force.maps.contains("source"))
      rise += mean_size_of(force.factor, span) * even_part_of(force.maps.at("source"));
  for (const Polyline& flux : scalar.fluxes)
    if (!flux.varies()) rise -= std::abs(flux.at(0)) / height_of(settings.grid);
  for (const auto& wall : scalar.values)
    if (wall) rise = std::min(rise, std::abs(slope_of(*wall, span)));
  return std::max(rise, 0.0);
}

// The part of the uniform source that a wall's value does not follow.
double held_source(const ScalarSettings& scalar, StepSpan step) {
  double held = 0;
  for (const auto& wall : scalar.values)
    if (wall) held = std::max(held, std::abs(scalar.source - slope_of(*wall, step)));
  return std::min(held, std::abs(scalar.source));
}

}  // namespace

double steepest_shear(const Grid& grid, const MeanFlow& means) {
  double steepest = 0;
  for (Index j = 1; j < grid.ny(); ++j)
    steepest = std::max(steepest, (means.at(j) - means.at(j - 1)).magnitude() / grid.gap(j));
  return steepest;
}

double free_rise(const Case& settings, const ScalarSettings& scalar, StepSpan step) {
  return std::max(mean_rise(settings, scalar, step),
                  mean_rise(settings, scalar, {0, step.from + step.dt}));
}

double settling_rate(const Case& settings, const MeanFlow& means, const SweepTotals& totals,
                     StepSpan longest) {
  const Grid& grid = settings.grid;
  const FlowSettings& flow = settings.flow;
  const double speed = totals.peaks.speed * std::min(grid.dx(), grid.dz());
  const double force = flow.geostrophic_wind ? 0 : flow.pressure_gradient.value_or(0);
  const Index first = planes_of_ground(settings);
  double rate = std::max(settling_of(grid, means[kU], flow.viscosity, force, speed, first),
                         settling_of(grid, means[kW], flow.viscosity, 0, speed, first));
  for (std::size_t n = 0; n < settings.scalars.size(); ++n) {
    const ScalarSettings& scalar = settings.scalars[n];
    const double variance =
        std::ranges::max(totals.scalars[n], {}, &ScalarPlane::variance).variance;
    const double departures = std::max(
        std::sqrt(variance), longest.dt * kFaintOfRise * free_rise(settings, scalar, longest));
    rate = std::max(rate, settling_of(grid, means[kComponents + n], scalar.diffusivity(flow),
                                      held_source(scalar, longest), departures));
  }
  return rate;
}

}  // namespace millrace::inline stepping
