#include "files/import/cans_evidence.hpp"

#include <Eigen/Dense>
#include <cmath>

#include "analysis/cubic.hpp"
#include "base/error.hpp"
#include "case/scales.hpp"

namespace millrace::inline files {
namespace {

// All are shares of the mean speed at mid-height past the wall.
constexpr double kSlowestFrame = 0.02, kSureFrame = 0.1, kFastestFrame = 3;
constexpr double kSmallDoubt = 0.015, kExact = 1e-4;

// In wall units. A parabola leads to the wall from a first centre this low.
constexpr double kHighestFirstCentre = 4;
constexpr double kLeastVeer = 0.05;  // as a sine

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

}  // namespace

// The mean profile is continued to the lower wall. From coarse cells a turbulent one stops short of
// the wall's velocity by far more than polynomials differ, but never goes much past it.
double velocity_of_walls(const Grid& grid, const MeanOfPlane& mean, const Case& settings) {
  std::vector<double> lowest(std::min<Index>(grid.ny(), 4));
  for (Index j = 0; double& u : lowest) u = mean(j++)[0];
  const auto continued = [&](Index cells) {
    const Index count = std::min(cells, std::ssize(lowest));
    const Cubic to_wall = Cubic::through(0, count, -1, [&](Index j) { return grid.y(j); });
    double u = 0;
    for (Index j = 0; j < count; ++j) u += to_wall.weights[j] * lowest[j];
    return u;
  };
  const double wall = continued(3), across = mean(grid.ny() / 2)[0] - wall;
  const double offset = wall - settings.walls.bottom_velocity[0], share = offset / across;
  const bool is_parabola =
      grid.ny() > 3 && std::abs(continued(4) - wall) < kExact * std::abs(across);
  const double doubt = is_parabola ? 0 : std::abs((continued(2) - wall) / across);
  if (!(std::abs(share) > std::clamp(5 * doubt, kSlowestFrame, kSureFrame)) ||
      std::abs(share) > kFastestFrame)
    return 0;
  if (doubt < kSmallDoubt) return offset;
  if (share > 0) return 0;
  // An imposed flow rate makes up for any error.
  const FlowSettings& flow = settings.flow;
  if (!flow.bulk_velocity &&
      grid.dy(0) / 2 * flow.expected_friction_velocity > kHighestFirstCentre * flow.viscosity)
    fail(
        "the mean of u is {:.3g} in its lowest cells, so it is in a moving frame, and those cells "
        "are too coarse to show that frame's speed; add the speed to u",
        lowest[0]);
  return offset;
}

// With positive rotation, the flow beside a wall lags towards -z of a flow along x.
bool veers_the_wrong_way(const Grid& grid, const MeanOfPlane& mean, double walls,
                         const Case& settings) {
  const double rotation = settings.flow.rotation[1];
  if (rotation == 0 || settings.walls.bottom_velocity[1] != 0 ||
      sliding_velocity(settings) != InPlane{} || settings.walls.oscillation)
    return false;
  const InPlane wall{walls + settings.walls.bottom_velocity[0], 0};
  const InPlane inner = less(mean(0), wall);
  const InPlane outer = less(mean(settings.walls.open ? grid.ny() - 1 : grid.ny() / 2), wall);
  return std::copysign(1, rotation) * (outer[0] * inner[1] - outer[1] * inner[0]) >
         kLeastVeer * norm(inner) * norm(outer);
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
