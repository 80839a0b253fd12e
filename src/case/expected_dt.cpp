#include "case/expected_dt.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::inline cases {
namespace {

constexpr double kUsualCfl = 2.3;
// In wall units: the strongest cross-flows, and the height at which they meet the thinnest cells.
constexpr double kStrongestV = 3;
constexpr double kStrongestW = 3;
constexpr double kHeightOfStrongest = 15;
constexpr double kViscousLimit = 2.5;  // of nu dt times the largest eigenvalue in x and z
// The step follows the worst cell, and a wider plane holds stronger bursts. Fitted to planes of
// 12 thousand to 8 million cells, at Re_tau 180 to 1000.
constexpr double kCellsOfSmallPlane = 1e4;
constexpr double kBurstGrowthPerDecade = 0.62;

double dt_with_bursts(const Case& settings, double burst_strength) {
  if (settings.time.dt) return *settings.time.dt;
  const Grid& grid = settings.grid;
  const FlowSettings& flow = settings.flow;
  const double friction = flow.expected_friction_velocity;
  Index j = 0;
  while (2 * j + 2 < grid.ny() && (grid.y(j) + 1) * friction < kHeightOfStrongest * flow.viscosity)
    ++j;
  const double along = std::max(std::abs(1.3 * flow.expected_bulk_velocity - flow.frame_velocity),
                                std::abs(flow.frame_velocity)) /
                       grid.dx();
  const double across =
      burst_strength * friction * (kStrongestV / grid.dy(j) + kStrongestW / grid.dz());
  const double viscous =
      4 * flow.viscosity * (1 / (grid.dx() * grid.dx()) + 1 / (grid.dz() * grid.dz()));
  const double rate = std::hypot(std::hypot(along, across) / settings.time.cfl.value_or(kUsualCfl),
                                 viscous / kViscousLimit);
  return rate > 0 ? 1 / rate : 1;
}

}  // namespace

double expected_calm_dt(const Case& settings) { return dt_with_bursts(settings, 1); }

double expected_dt(const Case& settings) {
  const auto cells = static_cast<double>(settings.grid.nx * settings.grid.nz);
  const double decades = std::max(std::log10(cells / kCellsOfSmallPlane), 0.0);
  return dt_with_bursts(settings, 1 + kBurstGrowthPerDecade * decades);
}

}  // namespace millrace::inline cases
