#include "physics/reference/blowing.hpp"

#include <cmath>
#include <numbers>

#include "case/phases.hpp"
#include "case/walls/blowing.hpp"

namespace millrace::inline physics::reference {

WholeField upper_v_of(const WholeGrid& whole, const Level& projected) {
  if (!blows(whole.settings, kUpperWall)) return {};
  const Index j = whole.grid.ny() - 1;
  return whole.field([&](Cell cell) {
    return -whole.grid.dy(j) * whole.div(projected, {cell[kU], j, cell[kW]});
  });
}

double v_on_wall(const WholeGrid& whole, const Level& first, double h, double time, bool top,
                 Cell cell) {
  const Case& settings = whole.settings;
  const Grid& grid = whole.grid;
  if (!blows(settings, top ? kUpperWall : kLowerWall)) return 0;
  if (const auto& wave = Transpiration::of(settings)) {
    const double x = (static_cast<double>(cell[kU]) + 0.5) * grid.dx() + first_x_at(settings, time);
    return (top ? -1 : 1) * wave->amplitude *
           std::sin(2 * std::numbers::pi * time / wave->period + oscillation_phase(settings) -
                    wave->wavenumber * x);
  }
  const auto [height, gain] = settings.own.of<Opposition::Settings>();
  const auto v = [&](Index face) { return whole.at(first, kV, {cell[kU], face, cell[kW]}); };
  const double y = top ? grid.y_faces.back() - height : grid.y_faces.front() + height;
  Index above = 1;
  while (grid.y_faces[above] < y) ++above;
  const double sensed =
      std::lerp(v(above), v(above - 1), (grid.y_faces[above] - y) / grid.dy(above - 1));
  return std::lerp(v(top ? grid.ny() : 0), -gain * sensed, (time - first.time) / h / (1 + gain));
}

}  // namespace millrace::inline physics::reference
