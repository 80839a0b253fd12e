#include "planning/resolution.hpp"

#include <cmath>

#include "analysis/statistics/convergence.hpp"
#include "base/json.hpp"
#include "case/drives.hpp"
#include "case/timetables.hpp"
#include "planning/planner.hpp"

namespace millrace::inline planning {
namespace {

constexpr double kLongestCell = 15;  // in wall units

// Likewise. Rotation about z makes the friction far more sensitive to dz: at 8, it is up to
// 16% high (journal/flows.md).
double widest_cell(const Case& settings) {
  const FlowSettings& flow = settings.flow;
  const double viscous_time = flow.viscosity / std::pow(greatest_friction_velocity(settings), 2);
  return 2 * std::abs(flow.rotation[2]) * viscous_time > 0.003 ? 4 : 8;
}

// Such an average is of one stage of the flow, and a longer one would be of another.
bool changes_while_averaged(const Case& settings) {
  bool changes = false;
  for_each_table(settings, [&](std::string_view /*key*/, const Polyline& table) {
    changes |= table.within(*settings.statistics.start_time, *settings.time.end_time).varies();
  });
  return changes;
}

}  // namespace

Resolution resolution_of(const Case& settings) {
  if (settings.flow.viscosity == 0) return {};
  const Grid& grid = settings.grid;
  const double re_tau = greatest_friction_velocity(settings) / settings.flow.viscosity;
  double largest = 0;
  for (Index j = 0; j < grid.ny(); ++j) largest = std::max(largest, grid.dy(j));
  return {
      .re_tau = re_tau,
      .dx = re_tau * grid.dx(),
      .dz = re_tau * grid.dz(),
      .dy_wall = re_tau * std::max(grid.dy(0), settings.walls.open ? 0 : grid.dy(grid.ny() - 1)),
      .dy_largest = re_tau * largest,
      .lx = re_tau * grid.lx,
      .lz = re_tau * grid.lz};
}

std::optional<double> expected_turnovers(const Case& settings) {
  const auto &from = settings.statistics.start_time, &to = settings.time.end_time;
  const double speed = settings.flow.expected_friction_velocity;
  if (!from || !to || *to <= *from || settings.time.until_converged || speed == 0)
    return std::nullopt;
  return (*to - *from) * speed;
}

std::vector<std::string> resolution_warnings(const Case& settings) {
  const Resolution plus = resolution_of(settings);
  const StartKind start = settings.initial.kind;
  if (plus.re_tau == 0 || start == StartKind::laminar || start == StartKind::rest) return {};

  std::vector<std::string> warnings;
  const auto at_most = [&](const char* what, double value, double limit, const char* remedy) {
    if (value > limit)
      warnings.push_back(
          fmt::format("{} is {:.1f} wall units, and resolved turbulence needs at most {:.3g}; {}",
                      what, value, limit, remedy));
  };
  at_most("dx", plus.dx, kLongestCell, "add cells in x");
  at_most("dz", plus.dz, widest_cell(settings), "add cells in z");
  at_most("the first cell's height", plus.dy_wall, 1.5, "stretch more, or add cells in y");
  // 2.5 Kolmogorov lengths, which at the centre are about 0.8 Re_tau^(1/4) wall units.
  const double tallest = 2 * std::sqrt(std::sqrt(plus.re_tau));
  at_most("the tallest cell", plus.dy_largest, tallest, "stretch less, or add cells in y");
  // A scalar's smallest scale is the velocity's over the root of its Prandtl number.
  const double coarseness = std::max(
      {plus.dx / kLongestCell, plus.dz / widest_cell(settings), plus.dy_largest / tallest});
  for (const ScalarSettings& scalar : settings.scalars)
    if (const double factor = coarseness * std::sqrt(scalar.prandtl);
        scalar.prandtl > 1 && factor > 1)
      warnings.push_back(
          fmt::format("the scalar \"{}\" has a Prandtl number of {:g}, and needs cells up to "
                      "{:.2g} times smaller; add cells",
                      scalar.name, scalar.prandtl, factor));
  if (plus.lx < 350 || plus.lz < 100)
    warnings.push_back(fmt::format(
        "the box is {:.0f} by {:.0f} wall units, and turbulence dies out below about 350 by 100",
        plus.lx, plus.lz));
  if (const auto span = expected_turnovers(settings);
      span && *span < kFewestTurnovers && !changes_while_averaged(settings))
    warnings.push_back(fmt::format(
        "the average spans {:.1f} eddy turnovers, and error bars need {}; end after time {:.0f}",
        *span, kFewestTurnovers,
        std::ceil(*settings.statistics.start_time +
                  kFewestTurnovers / settings.flow.expected_friction_velocity)));
  return warnings;
}

MILLRACE_JSON(Resolution, re_tau, dx, dz, dy_wall, dy_largest, lx, lz)

}  // namespace millrace::inline planning
