#include "files/import/cans_evidence.hpp"

#include <Eigen/Dense>
#include <algorithm>
#include <cmath>

#include "analysis/cubic.hpp"
#include "base/error.hpp"
#include "case/scales.hpp"

namespace millrace::inline files {
namespace {

// All are shares of the flow's speed.
constexpr double kSlowestFrame = 0.02, kSureFrame = 0.1, kFastestFrame = 3;
constexpr double kSmallDoubt = 0.015, kExact = 1e-4, kFaintestCrossFlow = 0.01;

// In wall units. A parabola leads to the wall from a first centre this low.
constexpr double kHighestFirstCentre = 4;
constexpr double kLeastFrameOverDoubt = 3;

// The share of dv/dy's square that du/dx and dw/dz cannot balance, whatever dx and dz are.
double imbalance(const FlatPlane& plane, Index nx) {
  Eigen::Matrix3d products = Eigen::Matrix3d::Zero();
  for (Index n = nx; n < std::ssize(plane.u); ++n) {
    const Eigen::Vector3d terms(
        plane.u[n] - plane.u[n % nx == 0 ? std::min(n + nx, std::ssize(plane.u)) - 1 : n - 1],
        plane.w[n] - plane.w[n - nx], plane.v[n] - plane.v_below[n]);
    products += terms * terms.transpose();
  }
  const Eigen::Vector2d along = products.topRightCorner<2, 1>();
  return 1 - along.dot(products.topLeftCorner<2, 2>().ldlt().solve(along)) / products(2, 2);
}

// Where the mean of u leads at a wall. From coarse cells a turbulent profile stops short of the
// wall's velocity by far more than polynomials differ, but never goes much past it.
struct Continued {
  double wall, across, doubt;  // across is the speed at mid-height past that, signed as its u
};

Continued continued_to_wall(const Grid& grid, const MeanOfPlane& mean, bool upper,
                            const Case& settings) {
  const auto plane = [&](Index n) { return upper ? grid.ny() - 1 - n : n; };
  const auto through = [&](Index cells, std::size_t axis = 0) {
    const Index count = std::min(cells, grid.ny());
    const Cubic to_wall = Cubic::through(
        0, count, -1, [&](Index n) { return upper ? -grid.y(plane(n)) : grid.y(n); });
    double u = 0;
    for (Index n = 0; n < count; ++n) u += to_wall.weights[n] * mean(plane(n)).at(axis);
    return u;
  };
  const double wall = through(3);
  const InPlane change = less(mean(plane(grid.ny() / 2)), {wall, mean(plane(0))[1]});
  const double across = std::copysign(norm(change), change[0]);
  const bool is_parabola = grid.ny() > 3 && std::abs(through(4) - wall) < kExact * std::abs(across);
  double doubt = is_parabola ? 0 : std::abs(through(2) - wall);
  if (settings.flow.rotation[1] == 0) return {wall, across, doubt};
  // A layer that the cells do not resolve overshoots, and rotation turns its w into u. No frame
  // moves along z, so the miss in w shows by how much.
  const WallSettings& walls = settings.walls;
  const double w = std::abs(through(3, 1));
  const double along_z = std::abs((upper ? walls.top_velocity : walls.bottom_velocity)[1]) /
                         settings.initial.scale.value_or(1);
  doubt = std::max(doubt, std::abs(through(2, 1) - through(3, 1)));
  if (!walls.oscillation) doubt = std::max(doubt, std::min(w, std::abs(w - along_z)));
  return {wall, across, doubt};
}

// The greatest mean speed past the first plane's.
double range_of(const Grid& grid, const MeanOfPlane& mean) {
  double range = 0;
  for (Index j = 1; j < grid.ny(); ++j) range = std::max(range, norm(less(mean(j), mean(0))));
  return range;
}

bool flows_along_z(const Grid& grid, const MeanOfPlane& mean) {
  const double faint = kFaintestCrossFlow * range_of(grid, mean);
  for (Index j = 0; j < grid.ny(); ++j)
    if (std::abs(mean(j)[1]) > faint) return true;
  return false;
}

}  // namespace

// A frame moves both walls alike. Those that slide past each other may have done so at another
// speed, so their mean counts.
Frame frame_of(const Grid& grid, const MeanOfPlane& mean, std::optional<double> stated,
               const Case& settings) {
  const Continued lower = continued_to_wall(grid, mean, false, settings);
  const Continued upper =
      settings.walls.open ? lower : continued_to_wall(grid, mean, true, settings);
  const double across =
      std::abs(upper.across) > std::abs(lower.across) ? upper.across : lower.across;
  const double scale = settings.initial.scale.value_or(1);
  const double wanted = mean_wall_velocity(settings)[0] / scale;
  const double shown = (lower.wall + upper.wall) / 2, documented = stated.value_or(wanted);
  const double offset = shown - documented, share = offset / across;
  const double discord =
      sliding_velocity(settings)[0] == 0 ? std::abs(upper.wall - lower.wall) / 2 : 0;
  const double doubt = std::max({lower.doubt, upper.doubt, discord});
  const bool is_coarse = doubt >= kSmallDoubt * std::abs(across);
  if (is_coarse && stated) return {documented - wanted};
  // Plumes and the walls' oscillation may be far faster than the mean flow at mid-height.
  const double speed = std::max(std::abs(across), usual_speed(settings) / scale);
  // A nearly uniform flow does not lead to its walls at all. Others may be slow at cell ny / 2,
  // which can lie in a canopy.
  const bool misses_the_wall = std::abs(offset) > kSlowestFrame * speed &&
                               (std::abs(share) <= kFastestFrame ||
                                std::abs(offset) <= kFastestFrame * range_of(grid, mean));
  const bool is_shown = misses_the_wall && !(is_coarse && share > 0) &&
                        std::abs(offset) > std::min(5 * doubt, kSureFrame * speed) &&
                        std::abs(offset) >= kLeastFrameOverDoubt * doubt;
  // An imposed flow rate makes up for any error.
  const FlowSettings& flow = settings.flow;
  if (stated || flow.bulk_velocity) return {(is_shown ? shown : documented) - wanted};
  const bool is_unresolved = is_coarse && grid.dy(0) / 2 * flow.expected_friction_velocity >
                                              kHighestFirstCentre * flow.viscosity;
  // At rest, a profile that its cells do not resolve stops short of the wall, unless it veers.
  const bool veers = flow.rotation[1] != 0 && flows_along_z(grid, mean);
  const bool is_doubtful = is_unresolved || doubt > kSlowestFrame * speed;
  if (is_shown && !(veers ? is_doubtful : is_unresolved)) return {shown - wanted};
  if ((veers && is_doubtful) || (misses_the_wall && (share < 0 || veers)))
    fail(
        "the mean of u is {:.3g} in its lowest cells, so it may be in a moving frame, and those "
        "cells are too coarse to show that frame's speed. Add its run's input.nml, or one with the "
        "lines \"ng = {}, {}, {}\" and \"bcvel(0:1,1:3,1) = 0, 0, 0, 0, A, B\", where A and B are "
        "u on its lower and upper wall",
        mean(0)[0], grid.nx, grid.nz, grid.ny());
  return {0, is_doubtful || std::abs(offset) > kSlowestFrame * speed};
}

// A field's veer is no guide to its hand: a young flow, or one on coarse cells, veers either way.
bool has_a_hand(const Grid& grid, const MeanOfPlane& mean, const Case& settings) {
  const auto& rotation = settings.flow.rotation;
  return (rotation[0] != 0 || rotation[1] != 0) && flows_along_z(grid, mean);
}

std::optional<Index> other_cells_along_x(const Grid& grid, const FlatPlane& plane) {
  constexpr double kBalanced = 1e-3, kUnbalanced = 0.05;
  if (!(imbalance(plane, grid.nx) > kUnbalanced)) return std::nullopt;
  const Index cells = grid.nx * grid.nz;
  for (Index nx = 2; 2 * nx <= std::ssize(plane.u); ++nx)
    if (cells % nx == 0 && imbalance(plane, nx) < kBalanced) return nx;
  return std::nullopt;
}

}  // namespace millrace::inline files
