#include "stepping/scalar_bounds.hpp"

#include <cmath>

#include "case/scales.hpp"

namespace millrace::inline stepping {
namespace {

// For the errors of sound steps.
constexpr double kMargin = 4;
// Of a scalar's mean.
constexpr double kRoundOff = 1e-9;

struct Moments {
  double mean = 0;
  double deviation = 0;
};

Moments moments_of(const Grid& grid, std::span<const ScalarPlane> planes) {
  double mean = 0, variance = 0;
  for (Index j = 0; j < grid.ny(); ++j) mean += grid.dy(j) / height_of(grid) * planes[j].mean;
  for (Index j = 0; j < grid.ny(); ++j) {
    const double offset = planes[j].mean - mean;
    variance += grid.dy(j) / height_of(grid) * (planes[j].variance + offset * offset);
  }
  return {mean, std::sqrt(variance)};
}

// The most that the fluxes and the source can make of a bound in a step that ends in these planes.
// A flux adds to the variance in proportion to how far the scalar that it enters lies from the
// rest.
double raised(const Grid& grid, const ScalarSettings& scalar, double bound, double dt,
              std::span<const ScalarPlane> planes) {
  double flux = 0;
  for (const Polyline& wall : scalar.fluxes) flux += std::max(wall.greatest(), -wall.least());
  const double mean = moments_of(grid, planes).mean;
  double furthest = 0;
  for (const ScalarPlane& plane : planes)
    furthest = std::max(furthest, std::abs(plane.mean - mean) + std::sqrt(plane.variance));
  const double gain = 2 * dt * flux * (furthest + bound) / height_of(grid);
  return (gain > 0 ? std::sqrt(bound * bound + gain) : bound) + dt * std::abs(scalar.source);
}

// The deviation, plus the furthest that a wall's value ever lies from the mean.
double spread_of(const Grid& grid, const ScalarSettings& scalar,
                 std::span<const ScalarPlane> planes) {
  const auto [mean, deviation] = moments_of(grid, planes);
  double furthest = 0;
  for (const std::optional<Polyline>& wall : scalar.values)
    if (wall) furthest = std::max({furthest, wall->greatest() - mean, mean - wall->least()});
  return deviation + furthest + kRoundOff * std::abs(mean);
}

}  // namespace

// A scalar that nothing drives keeps its first bound, as it may fade into round-off.
std::optional<double> next_bound(const Case& settings, const ScalarSettings& scalar, double bound,
                                 double dt, std::span<const ScalarPlane> planes) {
  const Grid& grid = settings.grid;
  const double spread = spread_of(grid, scalar, planes);
  if (bound < 0) bound = spread;
  if (terms::mapped_decay(settings, scalar) > 0)  // which draws it towards 0
    bound = std::max(bound, std::abs(moments_of(grid, planes).mean));
  const double most = raised(grid, scalar, bound, dt, planes) +
                      dt * terms::mapped_sources(settings, scalar).greatest;
  if (!std::isfinite(spread) || moments_of(grid, planes).deviation > kMargin * most)
    return std::nullopt;
  return most > bound ? std::min(most, spread) : bound;
}

}  // namespace millrace::inline stepping
