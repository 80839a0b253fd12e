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

// The most that the fluxes and the source can have added to the deviation.
double added_by(const Case& settings, const ScalarSettings& scalar, double time) {
  const Grid& grid = settings.grid;
  const double diffusivity = scalar.diffusivity(settings.flow);
  const double height = height_of(grid);
  const double crossing = height * height / diffusivity;  // infinite without diffusion
  double added = std::abs(scalar.source) * std::min(time, crossing);
  for (const std::size_t side : {0, 1}) {
    const double flux = std::max(scalar.fluxes[side].greatest(), -scalar.fluxes[side].least());
    const double cell = grid.dy(side == 0 ? 0 : grid.ny() - 1);
    added += flux * std::min(time / cell, crossing / height);
  }
  return added;
}

}  // namespace

double spread_of(const Grid& grid, const ScalarSettings& scalar,
                 std::span<const ScalarPlane> planes) {
  const auto [mean, deviation] = moments_of(grid, planes);
  double furthest = 0;
  for (const std::optional<Polyline>& wall : scalar.values)
    if (wall) furthest = std::max({furthest, wall->greatest() - mean, mean - wall->least()});
  return deviation + furthest + kRoundOff * std::abs(mean);
}

bool is_runaway(const Case& settings, const ScalarSettings& scalar, double first, double time,
                std::span<const ScalarPlane> planes) {
  const double bound = first + added_by(settings, scalar, time);
  return !(moments_of(settings.grid, planes).deviation <= kMargin * bound);
}

}  // namespace millrace::inline stepping
