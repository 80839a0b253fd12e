#include "files/import/cans_evidence.hpp"

#include <Eigen/Dense>
#include <algorithm>
#include <cmath>

#include "analysis/cubic.hpp"
#include "base/error.hpp"
#include "case/drives.hpp"
#include "case/pulsed_bulk.hpp"
#include "case/scales.hpp"
#include "case/start_frame.hpp"

namespace millrace::inline files {
namespace {

// All are shares of the flow's speed.
constexpr double kLargestMiss = 0.02, kSlightMiss = 5e-3, kLeastMiss = 1e-3, kExact = 1e-4,
                 kFaintestCrossFlow = 0.01;

// On fine cells a parabola misses the wall by less than polynomials of other degrees differ from
// it.
constexpr double kMissOverSpread = 3;
// Over the range of the mean profile. A nearly uniform flow does not lead to its walls at all.
constexpr double kFastestFrame = 3;

// In wall units. A parabola leads to the wall from a first centre this low.
constexpr double kHighestFirstCentre = 4;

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

// By a polynomial through that many planes, which count from the wall.
double led_to_wall(const Grid& grid, Index planes, bool upper, const auto& value_in) {
  const auto height = [&](Index n) { return 1 + (upper ? -grid.y(grid.ny() - 1 - n) : grid.y(n)); };
  const Index count = std::min(planes, grid.ny());
  double sum = 0;
  for (Index n = 0; n < count; ++n) sum += lagrange_weight(n, {0, count}, 0, height) * value_in(n);
  return sum;
}

// Where the mean of u leads at a wall. From coarse cells a turbulent profile stops short of the
// wall's velocity by far more than polynomials differ.
struct Continued {
  double wall, doubt;
  double across;  // the speed at mid-height past that
  double spread;  // to where a straight line and a cubic lead
};

Continued continued_to_wall(const Grid& grid, const MeanOfPlane& mean, bool upper,
                            const Case& settings) {
  const auto plane = [&](Index n) { return upper ? grid.ny() - 1 - n : n; };
  const auto through = [&](Index cells, std::size_t axis = 0) {
    return led_to_wall(grid, cells, upper, [&](Index n) { return mean(plane(n)).at(axis); });
  };
  const double wall = through(3);
  const double across = norm(less(mean(plane(grid.ny() / 2)), {wall, mean(plane(0))[1]}));
  const bool is_parabola = grid.ny() > 3 && std::abs(through(4) - wall) < kExact * across;
  double doubt = is_parabola ? 0 : std::abs(through(2) - wall);
  const double spread = std::max(std::abs(through(2) - wall), std::abs(through(4) - wall));
  if (settings.flow.rotation[1] == 0) return {wall, doubt, across, spread};
  // A layer that the cells do not resolve overshoots, and rotation turns its w into u. No frame
  // moves along z, so the miss in w shows by how much.
  const WallSettings& walls = settings.walls;
  const double w = std::abs(through(3, 1));
  const double along_z = std::abs((upper ? walls.top_velocity : walls.bottom_velocity)[1]) /
                         settings.initial.scale.value_or(1);
  doubt = std::max(doubt, std::abs(through(2, 1) - through(3, 1)));
  if (!walls.oscillation) doubt = std::max(doubt, std::min(w, std::abs(w - along_z)));
  return {wall, doubt, across, std::max(spread, doubt)};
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

// A frame moves both walls alike. Those that slide past each other may have done so at another
// speed, so their mean counts.
struct ShownWalls {
  double velocity;
  double tolerance;
  bool is_sure;  // to that tolerance, since the cells resolve the walls
  double miss;   // if so, the most that it is likely to be out by, which may be far less
};

ShownWalls shown_walls(const Grid& grid, const MeanOfPlane& mean, const Case& settings) {
  const Continued lower = continued_to_wall(grid, mean, false, settings);
  const Continued upper =
      settings.walls.open ? lower : continued_to_wall(grid, mean, true, settings);
  const double discord =
      sliding_velocity(settings)[0] == 0 ? std::abs(upper.wall - lower.wall) / 2 : 0;
  const double doubt = std::max(lower.doubt, upper.doubt);
  // Plumes and the walls' oscillation may be far faster than the mean flow at mid-height.
  const double speed = std::max(
      {lower.across, upper.across, usual_speed(settings) / settings.initial.scale.value_or(1)});
  const double tolerance = kLargestMiss * speed;
  const FlowSettings& flow = settings.flow;
  const bool is_in_sublayer =
      grid.dy(0) / 2 * flow.expected_friction_velocity <= kHighestFirstCentre * flow.viscosity;
  return {(lower.wall + upper.wall) / 2, tolerance,
          std::max(doubt, discord) <= tolerance && (doubt == 0 || is_in_sublayer),
          std::max(kMissOverSpread * std::max({lower.spread, upper.spread, discord}),
                   kLeastMiss * speed)};
}

// A power law or a log law steepens without bound, and so reaches a wall that any polynomial
// misses. Its exponent holds or falls with the height, whereas an offset sublayer's rises. `slips`
// are past the wall, in the first three planes.
bool steepens_to_wall(const Grid& grid, const std::array<double, 3>& slips) {
  constexpr double kBent = 0.75;  // a square root's second slope is 0.71 of its first
  constexpr double kMostRise = 1.25;
  const auto slope = [&](Index n) {
    return (slips.at(n + 1) - slips.at(n)) / (grid.y(n + 1) - grid.y(n));
  };
  const auto exponent = [&](Index n) {
    return std::log(slips.at(n + 1) / slips.at(n)) /
           std::log((1 + grid.y(n + 1)) / (1 + grid.y(n)));
  };
  return slope(1) / slope(0) < kBent && exponent(1) > 0 && exponent(1) < kMostRise * exponent(0);
}

// What polynomials of many degrees agree that the slips lead to at the wall, or else 0. Noise
// seldom lets them agree.
double sure_slip(const Grid& grid, const auto& slip) {
  constexpr Index kMostPlanes = 7;
  if (grid.ny() < kMostPlanes || steepens_to_wall(grid, {slip(0), slip(1), slip(2)})) return 0;
  const double wall = led_to_wall(grid, 3, false, slip);
  for (Index planes = 2; planes <= kMostPlanes; ++planes)
    if (kMissOverSpread * std::abs(led_to_wall(grid, planes, false, slip) - wall) > std::abs(wall))
      return 0;
  return wall;
}

// Of the planes that lie `n` from each wall.
double mean_of_both(const Grid& grid, const MeanOfPlane& mean, Index n, int axis,
                    const Case& settings) {
  return (mean(n)[axis] + mean(settings.walls.open ? n : grid.ny() - 1 - n)[axis]) / 2;
}

// A frame misses both walls by its `offset`. Where they slide past each other, a field that meets
// one of them, or whose own were at rest, is only from before they did.
bool predates_sliding(const Grid& grid, const MeanOfPlane& mean, int axis, double offset,
                      const Case& settings) {
  if (settings.walls.open || sliding_velocity(settings)[axis] == 0) return false;
  const auto meets = [&](bool upper, double velocity) {
    const double wall = led_to_wall(
        grid, 3, upper, [&](Index n) { return mean(upper ? grid.ny() - 1 - n : n)[axis]; });
    return std::abs(wall - velocity / settings.initial.scale.value_or(1)) < std::abs(offset) / 2;
  };
  return meets(false, settings.walls.bottom_velocity[axis]) ||
         meets(true, settings.walls.top_velocity[axis]) || (meets(false, 0) && meets(true, 0));
}

// A pulsation's Stokes layer may run either way. This much of it can hide below the first centre.
double unresolved_swing(const Grid& grid, const Case& settings) {
  constexpr double kPeakOverBulk = 1.5;
  if (!drives_of(settings).pulsation) return 0;
  const double depths = grid.dy(0) / 2 * std::sqrt(pulse_over_viscosity(settings) / 2);
  return kPeakOverBulk * std::min(depths, 1.0) * std::abs(swing_of_bulk(settings, 0)[0]);
}

// A fit of the mean profile to all the planes, which noise moves far less than the nearest three.
struct FittedProfile {
  double miss;  // of the walls
  double scatter;
};

// `shape` gives a profile in y that is 0 on the walls. They may also slide past each other.
FittedProfile fit_of(const Grid& grid, const auto& slip, const auto& shape, const Case& settings) {
  Eigen::MatrixXd shapes(grid.ny(), settings.walls.open ? 2 : 3);
  Eigen::VectorXd slips(grid.ny());
  for (Index j = 0; j < grid.ny(); ++j) {
    shapes.row(j) = Eigen::RowVector3d(1, shape(grid.y(j)), grid.y(j)).head(shapes.cols());
    slips[j] = slip(j);
  }
  const Eigen::VectorXd fit =
      (shapes.transpose() * shapes).ldlt().solve(shapes.transpose() * slips);
  return {std::abs(fit[0]), std::sqrt((slips - shapes * fit).array().square().mean())};
}

// Whether the mean profile is a parabola or the one-seventh power law that meets the walls, but for
// a scatter that the field's noise explains.
bool is_textbook_profile(const Grid& grid, const MeanOfPlane& mean, int axis, double walls,
                         double noise, double tolerance, const Case& settings) {
  const double speed = tolerance / kLargestMiss;
  const auto fits = [&](const auto& shape, double most_scatter) {
    const auto [miss, scatter] = fit_of(
        grid, [&](Index j) { return mean(j)[axis] - walls; }, shape, settings);
    return scatter <= std::min(most_scatter, 3 * tolerance) &&
           miss <= std::clamp(scatter, kSlightMiss * speed, tolerance);
  };
  // Real turbulence is near the power law, so that may have only the scatter of white noise.
  const double of_white_noise = noise / std::sqrt(static_cast<double>(grid.nx * grid.nz));
  return fits([](double y) { return 1 - y * y; }, 2 * noise) ||
         fits([](double y) { return std::pow(1 - std::abs(y), 1.0 / 7); },
              std::max(2 * of_white_noise, kExact * speed));
}

// A frame moves the whole profile. So noise has made a miss of its own size that the bulk velocity
// does not share. That is known along z, and under a flow rate.
bool spares_bulk(const Grid& grid, const MeanOfPlane& mean, int axis, double offset, double noise,
                 double tolerance, const Case& settings) {
  constexpr double kMeanOverNoise = 4;  // very smooth noise is mostly in a plane's mean
  const std::optional<double> expected =
      axis == 0 ? settings.flow.bulk_velocity : mean_wall_velocity(settings)[1];
  if (!expected || std::abs(offset) > kMeanOverNoise * noise) return false;
  double excess = -*expected / settings.initial.scale.value_or(1);
  for (Index j = 0; j < grid.ny(); ++j) excess += mean(j)[axis] * grid.dy(j) / height_of(grid);
  return std::abs(excess) <= std::min(std::abs(offset) / 2, tolerance);
}

// `slip` is past the walls, in the planes that lie n from them. On coarse cells a sound profile
// stops short of its walls, so this also fails for fields that are in no frame.
bool leads_to_walls(const Grid& grid, const auto& slip, double speed) {
  const double by_parabola = led_to_wall(grid, 3, false, slip);
  const double by_cubic = led_to_wall(grid, 4, false, slip);
  // One that was interpolated or written by hand may stop a little short, but does not run past.
  const double rise = slip(1) - slip(0);
  const bool runs_past = sure_slip(grid, slip) * rise < 0;
  const bool stops_short = by_parabola * rise > by_parabola * by_parabola;
  const double allowed = speed * (runs_past ? kLeastMiss : (stops_short ? 2 : 1) * kSlightMiss);
  return std::abs(by_parabola) <= allowed && std::abs(by_cubic) <= 2 * allowed;
}

// A coarse profile stops short of its wall. Only an Ekman layer or a braked flow runs past it, and
// it takes fine cells to tell the latter from a frame.
bool surely_misses_in_x(const Grid& grid, const auto& slip, double offset, const ShownWalls& shown,
                        const Case& settings) {
  const bool runs_past =
      settings.flow.rotation[1] == 0 && offset * slip(0) > 0 && slip(0) * (slip(1) - slip(0)) < 0;
  const bool stops_short = std::abs(offset) > shown.miss &&
                           (grid.ny() < 3 || !steepens_to_wall(grid, {slip(0), slip(1), slip(2)}));
  return shown.is_sure && (runs_past || stops_short) &&
         settings.initial.scale.value_or(1) * std::abs(offset) > unresolved_swing(grid, settings);
}

bool surely_misses_in_z(const Grid& grid, const auto& slip, const Case& settings) {
  // Even a log law rises by more than this from its first cell to its second.
  constexpr double kLevel = 0.1;
  return settings.flow.rotation[1] == 0 && !settings.walls.oscillation &&
         (std::abs(slip(1) - slip(0)) < kLevel * std::abs(slip(0)) || sure_slip(grid, slip) != 0);
}

}  // namespace

Frame frame_of(const Grid& grid, const MeanOfPlane& mean, std::optional<double> in_input,
               const Case& settings) {
  const double wanted = mean_wall_velocity(settings)[0] / settings.initial.scale.value_or(1);
  if (settings.initial.wall_velocity) return {*settings.initial.wall_velocity - wanted};
  const double expected = in_input.value_or(wanted);
  const ShownWalls shown = shown_walls(grid, mean, settings);
  const double offset = shown.velocity - expected;
  const bool agrees = std::abs(offset) <= shown.tolerance;
  const Frame as_expected{expected - wanted}, as_shown{shown.velocity - wanted, false};
  // An imposed flow rate sets the mean of u whatever is taken out, so this serves only the checks
  // of the field's units. A coarse profile stops short of its wall, but never runs past it.
  if (settings.flow.bulk_velocity) {
    const bool runs_past = !in_input && offset * through_flow(settings)[0] < 0;
    return !agrees && (shown.is_sure || runs_past) ? as_shown : as_expected;
  }
  if (in_input && (agrees || !shown.is_sure)) return as_expected;
  if (!in_input && shown.is_sure) {
    const bool is_shown = std::abs(offset) > shown.miss;
    if (agrees && !is_shown) return as_expected;
    const auto slip = [&](Index n) { return mean_of_both(grid, mean, n, 0, settings) - wanted; };
    const bool may_reach_wall =
        settings.initial.scale.value_or(1) * std::abs(offset) <= unresolved_swing(grid, settings) ||
        sure_slip(grid, slip) == 0;
    if (!agrees && is_shown && !may_reach_wall &&
        std::abs(offset) <= kFastestFrame * range_of(grid, mean))
      return as_shown;
  }
  const std::string cause =
      !shown.is_sure
          ? "CaNS may have run in a moving frame, and its cells are too coarse to show that"
          : fmt::format("the mean of u leads to {:.3g} at the walls, but {} has them at {:g}",
                        shown.velocity, in_input ? "input.nml" : "the case", expected);
  fail(
      "{}. Set initial.wall_velocity to the mean u of its walls in CaNS, which is 0 if they were "
      "at rest{}",
      cause, in_input ? "" : ", or add its run's input.nml, whose ng must be the field's");
}

void require_frame_of_walls(const Grid& grid, const MeanOfPlane& mean, InPlane noise,
                            std::array<bool, 2> is_settled, const Case& settings) {
  if (settings.initial.scale == 1.0 || settings.flow.viscosity == 0) return;
  const double scale = settings.initial.scale.value_or(1);
  const ShownWalls shown = shown_walls(grid, mean, settings);
  for (const int axis : {0, 1}) {
    if (given_wall_velocity(settings).at(axis)) continue;
    const double walls = mean_wall_velocity(settings)[axis] / scale;
    const auto slip = [&](Index n) { return mean_of_both(grid, mean, n, axis, settings) - walls; };
    const double offset = led_to_wall(grid, 3, false, slip);
    // Oscillating walls may be in any phase, but their layer does not reach the middle.
    const bool is_swung =
        axis == 1 && settings.walls.oscillation && std::abs(slip(grid.ny() / 2)) <= shown.tolerance;
    if (leads_to_walls(grid, slip, shown.tolerance / kLargestMiss) || is_swung ||
        std::abs(offset) > kFastestFrame * range_of(grid, mean) ||
        predates_sliding(grid, mean, axis, offset, settings) ||
        spares_bulk(grid, mean, axis, offset, noise.at(axis), shown.tolerance, settings) ||
        is_textbook_profile(grid, mean, axis, walls, noise.at(axis), shown.tolerance, settings))
      continue;
    const bool is_sure = std::abs(offset) > std::max(shown.tolerance, 2 * noise.at(axis)) &&
                         (axis == 0 ? surely_misses_in_x(grid, slip, offset, shown, settings)
                                    : surely_misses_in_z(grid, slip, settings));
    // A wall_velocity along x alone says that there is none along z.
    if ((is_settled.at(axis) || settings.initial.wall_velocity) && !is_sure) continue;
    fail(
        "the mean of {} misses the walls' velocity by {:.3g}, so it may be in a moving frame{}. "
        "Set "
        "initial.wall_velocity to the mean [u, w] of the walls in the file, which is [0, 0] if "
        "they were at rest",
        "uw"[axis], offset, is_sure ? "" : ", or its cells may not resolve the walls");
  }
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
