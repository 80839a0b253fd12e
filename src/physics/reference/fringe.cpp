#include "physics/reference/fringe.hpp"

#include <cmath>
#include <numbers>

#include "case/fringe.hpp"
#include "case/phases.hpp"

namespace millrace::inline physics::reference {

void blend_in(const WholeGrid& whole, const ReferenceInflow& inflow, double h,
              const WholeField& guess, double force, std::span<const double> weight, Level& now) {
  const Case& settings = whole.settings;
  const Grid& grid = whole.grid;
  const std::vector<double> u = whole.plane_means(inflow.before[kU]),
                            w = whole.plane_means(inflow.before[kW]);
  double speed = 0;
  for (Index j = 0; j < grid.ny(); ++j)
    speed = std::max(speed, std::hypot(u[j] + settings.flow.frame_velocity, w[j]));
  const auto rate = [&](const std::optional<Fringe::Span>& span, double place, double period) {
    place -= period * std::floor(place / period);
    if (!span || place < span->front() || place > span->back()) return 0.0;
    const double length = span->back() - span->front();
    return 8 * speed / length *
           (1 - std::cos(2 * std::numbers::pi * (place - span->front()) / length));
  };
  const Fringe::Settings& fringe = Fringe::of(settings);
  for (int c = 0; c < std::ssize(now.fields); ++c)
    now.fields[c] = whole.field([&](Cell cell) {
      const double x = (static_cast<double>(cell[kU]) + (c == kU ? 0 : 0.5)) * grid.dx() +
                       first_x_at(settings, now.time);
      const double z = (static_cast<double>(cell[kW]) + (c == kW ? 0 : 0.5)) * grid.dz();
      const double left = std::exp(-h * (rate(fringe.x, x, grid.lx) + rate(fringe.z, z, grid.lz)));
      const auto push_of = [&](const WholeField& p) {
        if (c >= kComponents || p.empty()) return 0.0;
        return -h * (c == kV ? 1 : weight[cell[kV]]) * whole.grad(p, c, cell);
      };
      const double target = whole.at(inflow.predicted[c], cell) - push_of(inflow.guess);
      const double driven = c == kU ? h * weight[cell[kV]] * (force - inflow.force) : 0;
      return std::lerp(target + push_of(guess) + driven, whole.at(now, c, cell), left);
    });
}

std::optional<double> shortfall_of(const WholeGrid& whole, const ReferenceInflow& inflow,
                                   const Level& now, int c) {
  if (c == kV || (c == kW && !Fringe::of(whole.settings).z)) return std::nullopt;
  const std::vector<double> wanted = whole.plane_means(inflow.after[c]),
                            found = whole.plane_means(now.fields[c]);
  double shortfall = 0;
  for (Index j = 0; j < whole.grid.ny(); ++j)
    shortfall += whole.grid.dy(j) * (wanted[j] - found[j]);
  return shortfall;
}

}  // namespace millrace::inline physics::reference
