#include "case/expected_dt.hpp"

#include <algorithm>
#include <cmath>

#include "case/step_size.hpp"

namespace millrace::inline cases {
namespace {

// Below this bulk Reynolds number, U_b h / nu, turbulence dies away.
constexpr double kLeastTurbulentReynolds = 600;
// In wall units: the strongest cross-flows, and the height at which they meet the thinnest cells.
constexpr double kStrongestV = 3;
constexpr double kStrongestW = 3;
constexpr double kHeightOfStrongest = 15;
// The step follows the worst cell, and a wider plane holds stronger bursts. Fitted to planes of
// 12 thousand to 8 million cells, at Re_tau 180 to 1000.
constexpr double kCellsOfSmallPlane = 1e4;
constexpr double kBurstGrowthPerDecade = 0.62;

bool stays_laminar(const Case& settings) {
  const FlowSettings& flow = settings.flow;
  return settings.initial.kind == StartKind::laminar || settings.initial.kind == StartKind::rest ||
         std::abs(flow.expected_bulk_velocity) < kLeastTurbulentReynolds * flow.viscosity;
}

// The peak of |u| / dx in the computing frame, if u runs from 0 at the walls to `fastest`.
double speed_along(const Case& settings, double fastest) {
  const double frame = settings.flow.frame_velocity;
  return std::max(std::abs(fastest - frame), std::abs(frame)) / settings.grid.dx();
}

Peaks laminar_peaks(const Case& settings) {
  const FlowSettings& flow = settings.flow;
  if (!flow.pressure_gradient || flow.viscosity == 0)
    return {.speed = speed_along(settings, 1.5 * flow.expected_bulk_velocity)};
  // From rest, the force needs a time of about 1 / nu to reach the parabola's centreline speed.
  const double parabolic = 1 / (2 * flow.viscosity);
  const double time = settings.initial.kind == StartKind::rest
                          ? std::min(settings.time.end_time.value_or(parabolic) / 2, parabolic)
                          : parabolic;
  return {.speed = speed_along(settings, *flow.pressure_gradient * time)};
}

Peaks turbulent_peaks(const Case& settings, double burst_strength) {
  const Grid& grid = settings.grid;
  const FlowSettings& flow = settings.flow;
  const double friction = flow.expected_friction_velocity;
  Index j = 0;
  while (2 * j + 2 < grid.ny() && (grid.y(j) + 1) * friction < kHeightOfStrongest * flow.viscosity)
    ++j;
  const double along = speed_along(settings, 1.3 * flow.expected_bulk_velocity);
  const double across =
      burst_strength * friction * (kStrongestV / grid.dy(j) + kStrongestW / grid.dz());
  const double speed = std::hypot(along, across);
  return {.speed = speed};
}

double dt_with_bursts(const Case& settings, double burst_strength) {
  return StepSize(settings).choose(
      stays_laminar(settings) ? laminar_peaks(settings) : turbulent_peaks(settings, burst_strength),
      0);
}

}  // namespace

double expected_calm_dt(const Case& settings) { return dt_with_bursts(settings, 1); }

double expected_dt(const Case& settings) {
  const auto cells = static_cast<double>(settings.grid.nx * settings.grid.nz);
  const double decades = std::max(std::log10(cells / kCellsOfSmallPlane), 0.0);
  return dt_with_bursts(settings, 1 + kBurstGrowthPerDecade * decades);
}

double expected_steps(const Case& settings) {
  if (settings.time.steps) return static_cast<double>(settings.time.steps->value);
  return std::ceil(settings.time.end_time.value_or(0) / expected_dt(settings));
}

}  // namespace millrace::inline cases
