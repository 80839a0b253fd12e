#include "files/import/cans_evidence.hpp"

#include <Eigen/Dense>
#include <cmath>
#include <numbers>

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
// As shares of the change of the mean velocity from a cell to mid-height.
constexpr double kInnerPart = 1.0 / 3, kFaintSwing = 0.02, kLeastOuterPart = 0.1,
                 kClearlyNearer = 0.05;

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

// The change of the mean velocity across the inner and the whole part of a wall's layer. Neither
// depends on the frame.
struct WallLayer {
  InPlane inner{}, whole{};
};

// It begins beyond the Stokes layer of a wall that oscillates, and is empty if little is left.
WallLayer layer_of(const Grid& grid, const MeanOfPlane& mean, bool upper, const Case& settings) {
  const Index last = settings.walls.open ? grid.ny() - 1 : grid.ny() / 2;
  const auto plane = [&](Index n) { return upper ? grid.ny() - 1 - n : n; };
  const Oscillation wave = settings.walls.oscillation.value_or(Oscillation{});
  const double depth = std::sqrt(settings.flow.viscosity * wave.period / std::numbers::pi);
  const auto swing = [&](Index n) {
    const double distance = std::abs(grid.y(plane(n)) - grid.y_faces[upper ? grid.ny() : 0]);
    return wave.wavenumber != 0 ? 0
                                : std::abs(wave.amplitude / settings.initial.scale.value_or(1)) *
                                      std::exp(-distance / depth);
  };
  const InPlane outer = mean(plane(last));
  const double least = kLeastOuterPart * norm(less(outer, mean(plane(0))));
  for (Index first = 0; first < last; ++first) {
    const InPlane base = mean(plane(first)), whole = less(outer, base);
    if (norm(whole) < least || swing(first) > kFaintSwing * norm(whole)) continue;
    for (Index n = first + 1; n <= last; ++n)
      if (const InPlane inner = less(mean(plane(n)), base); norm(inner) >= kInnerPart * norm(whole))
        return {inner, whole};
  }
  return {};
}

// Where the mean of u leads at a wall. From coarse cells a turbulent profile stops short of the
// wall's velocity by far more than polynomials differ, but never goes much past it.
struct Continued {
  double wall, across, doubt;  // across is the speed at mid-height past that, signed as its u
};

Continued continued_to_wall(const Grid& grid, const MeanOfPlane& mean, bool upper) {
  const auto plane = [&](Index n) { return upper ? grid.ny() - 1 - n : n; };
  const auto through = [&](Index cells) {
    const Index count = std::min(cells, grid.ny());
    const Cubic to_wall = Cubic::through(
        0, count, -1, [&](Index n) { return upper ? -grid.y(plane(n)) : grid.y(n); });
    double u = 0;
    for (Index n = 0; n < count; ++n) u += to_wall.weights[n] * mean(plane(n))[0];
    return u;
  };
  const double wall = through(3);
  const InPlane change = less(mean(plane(grid.ny() / 2)), {wall, mean(plane(0))[1]});
  const double across = std::copysign(norm(change), change[0]);
  const bool is_parabola = grid.ny() > 3 && std::abs(through(4) - wall) < kExact * std::abs(across);
  return {wall, across, is_parabola ? 0 : std::abs(through(2) - wall)};
}

}  // namespace

// Walls that slide past each other may have done so at another speed, so their mean counts.
Frame frame_of(const Grid& grid, const MeanOfPlane& mean, std::optional<double> stated,
               const Case& settings) {
  const Continued lower = continued_to_wall(grid, mean, false);
  const Continued upper =
      sliding_velocity(settings)[0] != 0 ? continued_to_wall(grid, mean, true) : lower;
  const double across =
      std::abs(upper.across) > std::abs(lower.across) ? upper.across : lower.across;
  const double wanted = mean_wall_velocity(settings)[0] / settings.initial.scale.value_or(1);
  const double offset = (lower.wall + upper.wall) / 2 - wanted, share = offset / across;
  const double doubt = std::max(lower.doubt, upper.doubt) / std::abs(across);
  const bool is_coarse = doubt >= kSmallDoubt;
  if (is_coarse && stated) return {*stated - wanted};
  // An imposed flow rate makes up for any error.
  const FlowSettings& flow = settings.flow;
  const bool is_unsure =
      is_coarse && !flow.bulk_velocity &&
      grid.dy(0) / 2 * flow.expected_friction_velocity > kHighestFirstCentre * flow.viscosity;
  if (!(std::abs(share) > std::clamp(5 * doubt, kSlowestFrame, kSureFrame)) ||
      std::abs(share) > kFastestFrame || (is_coarse && share > 0))
    return {.is_assumed = is_unsure};
  if (is_unsure)
    fail(
        "the mean of u is {:.3g} in its lowest cells, so it is in a moving frame, and those cells "
        "are too coarse to show that frame's speed; add its run's input.nml, with all six values "
        "of bcvel(0:1,1:3,1)",
        mean(0)[0]);
  return {offset};
}

// With positive rotation, the flow beside a wall lags towards -z of a flow along x. Walls that
// slide past each other add a veer to each layer, but the two cancel.
bool veers_the_wrong_way(const Grid& grid, const MeanOfPlane& mean, const Case& settings) {
  const double rotation = settings.flow.rotation[1];
  if (rotation == 0) return false;
  double veer = 0, size = 0, speed = 0, misfit = 0, misfit_of_image = 0;
  for (const bool upper : {false, true}) {
    if (upper && settings.walls.open) break;
    const auto [inner, whole] = layer_of(grid, mean, upper, settings);
    veer += whole[0] * inner[1] - whole[1] * inner[0];
    size += norm(inner) * norm(whole);
    speed += norm(whole);
    const double w = mean(upper ? grid.ny() - 1 : 0)[1];
    const double wall = (upper ? settings.walls.top_velocity : settings.walls.bottom_velocity)[1] /
                        settings.initial.scale.value_or(1);
    misfit += std::abs(w - wall);
    misfit_of_image += std::abs(w + wall);
  }
  // A field that moves along z as the walls do has the case's hand, whatever its own rotation was.
  if (!settings.walls.oscillation && misfit_of_image > 2 * misfit + kClearlyNearer * speed)
    return false;
  return std::copysign(1, rotation) * veer > kLeastVeer * size;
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
