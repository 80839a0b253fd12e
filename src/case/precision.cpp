#include "case/precision.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "case/expected_dt.hpp"
#include "case/scales.hpp"
#include "case/step_size.hpp"

namespace millrace::inline cases {
namespace {

// A float lies between 1e-38 and 3e38. The step adds up a thousand squares of a value over a cell's
// length, and a disturbance of 1e-9 of the flow must keep its square too.
constexpr double kLeastSize = 1e-9, kLargestSize = 1e9;
// The pressure's source is a value over a cell's length and over the step.
constexpr double kShortestStep = 1e-15;
// Beyond the rest, rounding shows in the pressure or the wall stress: see journal/split-saves.md.
constexpr double kShortestCell = 1e-4, kLongestCell = 10;
constexpr double kShortestBox = 0.05, kLongestBox = 1000;
constexpr double kLeastShareOfStep = 1e-3;
// A stored scalar is uniform if its spread is under this part of its values.
constexpr double kRoundOff = 1e-12;

struct Scale {
  std::string what;
  double size;
  double least, most;
  std::string_view remedy;
};

// At the step that the flow itself allows. A scalar shortens that only while it has fine features.
double stiffness_of(const Case& settings) {
  Case unhindered = settings;
  unhindered.solver.precision = Precision::full;
  for (ScalarSettings& scalar : unhindered.scalars) scalar.prandtl = std::min(scalar.prandtl, 1.0);
  return stiffest_rate(settings) * expected_dt(unhindered);
}

double automatic_step(Case settings) {
  settings.time.dt = settings.time.cfl = std::nullopt;
  return expected_dt(settings);
}

constexpr std::string_view kOtherUnits = "give it in other units", kOtherGrid = "change [grid]";

Scale spread_scale(const ScalarSettings& scalar, double spread) {
  return {fmt::format("the spread of the scalar \"{}\"", scalar.name), spread, kLeastSize,
          kLargestSize, kOtherUnits};
}

std::optional<std::string> obstacle_of(const Scale& scale) {
  const auto& [what, size, least, most, remedy] = scale;
  if (size == 0 || (least <= size && size <= most)) return std::nullopt;
  return fmt::format(
      "\"mixed\" cannot serve this case: {} is about {:.2g}, and floats need it to be {} {:g}; "
      "{}, or use \"double\"",
      what, size, size < least ? "at least" : "at most", size < least ? least : most, remedy);
}

std::vector<Scale> scales_of(const Case& settings) {
  const Grid& grid = settings.grid;
  std::vector<Scale> scales{
      {"the box's length", std::max(grid.lx, grid.lz), kShortestBox, kLongestBox, kOtherGrid},
      {"a cell's length in x", grid.dx(), kShortestCell, kLongestCell, kOtherGrid},
      {"a cell's length in z", grid.dz(), kShortestCell, kLongestCell, kOtherGrid},
      {"the flow's speed", usual_speed(settings), kLeastSize, kLargestSize, kOtherUnits},
      {"the frame's speed", std::abs(settings.flow.frame_velocity), 0, kLargestSize, kOtherUnits}};
  for (const ScalarSettings& scalar : settings.scalars)
    scales.push_back(spread_scale(scalar, scalar_spread(settings, scalar)));
  const double step = expected_dt(settings);
  scales.push_back({"a step", step, kShortestStep, INFINITY, kOtherUnits});
  scales.push_back({"the step over the automatic one", step / automatic_step(settings),
                    kLeastShareOfStep, INFINITY, "lengthen it"});
  scales.push_back({"diffusivity times the step over the thinnest cell's height squared",
                    stiffness_of(settings), 0, kMostStiffnessInFloat, "stretch the grid less"});
  return scales;
}

std::string clash_with(std::string_view key, const std::string& value) {
  return fmt::format(
      "\"mixed\" cannot go with solver.{} = \"{}\", which is double only; remove one of them", key,
      value);
}

}  // namespace

std::optional<std::string> obstacle_to_precision(const Case& settings) {
  const SolverSettings& solver = settings.solver;
  if (solver.precision == Precision::full) return std::nullopt;
  if (solver.scheme == Scheme::rk3) return clash_with("scheme", name_of(*solver.scheme));
  if (solver.pressure.value_or(PressureMethod::surface) != PressureMethod::surface)
    return clash_with("pressure", name_of(*solver.pressure));
  for (const Scale& scale : scales_of(settings))
    if (auto obstacle = obstacle_of(scale)) return obstacle;
  return std::nullopt;
}

std::optional<std::string> obstacle_to_stored_scalar(const Case& settings,
                                                     const ScalarSettings& scalar, double least,
                                                     double greatest) {
  const double spread = greatest - least;
  if (settings.solver.precision == Precision::full || spread <= kRoundOff * std::abs(least))
    return std::nullopt;
  return obstacle_of(spread_scale(scalar, std::max(spread, scalar_spread(settings, scalar))));
}

}  // namespace millrace::inline cases
