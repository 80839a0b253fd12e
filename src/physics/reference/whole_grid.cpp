#include "physics/reference/whole_grid.hpp"

#include <cmath>
#include <numbers>

#include "case/drives.hpp"
#include "case/phases.hpp"
#include "case/walls/wall_slip.hpp"

namespace millrace::inline physics::reference {

double WholeGrid::at(const WholeField& f, Cell c) const {
  const auto inside = [](Index n, Index count) { return n >= 0 && n < count ? n : wrap(n, count); };
  return f[(c[kV] * grid.nz + inside(c[kW], grid.nz)) * grid.nx + inside(c[kU], grid.nx)];
}

double WholeGrid::at(const Level& u, int field, Cell c) const {
  if (!is_beyond_wall(c)) return at(u.fields[field], c);
  if (field == kV && c[kV] > 0 && !u.upper_v.empty()) return at(u.upper_v, {c[kU], 0, c[kW]});
  return ghost(field, c, u.time, at(u.fields[field], moved(c, kV, c[kV] < 0 ? 1 : -1)));
}

double WholeGrid::ghost(int field, Cell c, double time, double inside) const {
  const bool top = c[kV] > 0;
  const auto on_wall = [&](const Polyline& table) {
    return table.between_ends(time, step, inner_shares[field][top]);
  };
  if (field >= kComponents) {
    const ScalarSettings& scalar = settings.scalars[field - kComponents];
    if (const auto& value = scalar.values[top]) return 2 * on_wall(*value) - inside;
    const double flux = scalar.fluxes[top].in_step(time, step);
    if (flux == 0) return inside;
    return inside +
           flux * scalar.prandtl / settings.flow.viscosity * grid.dy(top ? grid.ny() - 1 : 0);
  }
  const WallSettings& walls = settings.walls;
  if (field == kV) return 0;
  if (top && walls.open) return inside;
  const auto& tables = drives_of(settings).walls[top];
  const auto [u, w] = tables ? InPlane{on_wall((*tables)[0]), on_wall((*tables)[1])}
                             : wall_velocity_at(settings, top ? 1 : 0, 0);
  const double frame = settings.flow.frame_velocity;
  // Midway, the velocity past the wall is the slip length times the slope.
  const double cells = WallSlip::lengths(settings)[field / 2] / grid.dy(top ? grid.ny() - 1 : 0);
  const auto beside = [&](double wall) { return (wall + (cells - 0.5) * inside) / (cells + 0.5); };
  if (field == kU) return beside(u - frame);
  const Oscillation wave = walls.oscillation.value_or(Oscillation{});
  const double x = (static_cast<double>(c[kU]) + 0.5) * grid.dx() + first_x_at(settings, time);
  const double phase =
      2 * std::numbers::pi * time / wave.period + oscillation_phase(settings) - wave.wavenumber * x;
  return beside(w + wave.amplitude * std::sin(phase));
}

double WholeGrid::length(int axis, Index j) const {
  return axis == kU ? grid.dx() : axis == kV ? grid.dy(j) : grid.dz();
}

double WholeGrid::centred(const WholeField& component, int axis, Cell c) const {
  const Cell far = moved(c, axis, 1);
  return (at(component, c) + (is_beyond_wall(far) ? 0 : at(component, far))) / 2;
}

double WholeGrid::div(const Level& u, Cell c) const {
  double sum = 0;
  for (int axis = 0; axis < kComponents; ++axis)
    sum += (at(u, axis, moved(c, axis, 1)) - at(u, axis, c)) / length(axis, c[kV]);
  return sum;
}

double WholeGrid::grad(const WholeField& p, int axis, Cell c) const {
  return axis == kV && c[kV] == 0 ? 0 : (at(p, c) - at(p, moved(c, axis, -1))) / gap(axis, c[kV]);
}

// The velocity along `axis` through the near side of a component's volume, which is half of each of
// two cells. A scalar's volume is its cell.
double WholeGrid::carrier(const Level& u, int field, int axis, Cell c) const {
  if (field >= kComponents) return at(u, axis, c);
  const double share = field == kV && axis != kV ? grid.dy(c[kV]) / grid.gap(c[kV]) / 2 : 0.5;
  return share * at(u, axis, c) + (1 - share) * at(u, axis, moved(c, field, -1));
}

Side WholeGrid::side(const Level& u, int field, Cell c, int axis, Index towards) const {
  const Cell neighbour = moved(c, axis, towards);
  const auto [lower, upper] = std::minmax(c[kV], neighbour[kV]);
  return {neighbour, field == kV ? gap(axis, c[kV]) : length(axis, c[kV]),
          field == kV ? length(axis, lower) : gap(axis, upper),
          towards < 0 ? carrier(u, field, axis, c) : -carrier(u, field, axis, neighbour)};
}

WholeField WholeGrid::field(const std::function<double(Cell)>& value) const {
  WholeField f;
  for (Index j = 0; j < grid.ny(); ++j)
    for (Index k = 0; k < grid.nz; ++k)
      for (Index i = 0; i < grid.nx; ++i) f.push_back(value({i, j, k}));
  return f;
}

std::vector<double> WholeGrid::plane_means(const WholeField& f) const {
  std::vector<double> means(grid.ny());
  for (Index n = 0; n < std::ssize(f); ++n)
    means[n / plane()] += f[n] / static_cast<double>(plane());
  return means;
}

WholeField WholeGrid::solve_lines(const std::function<Equation(Cell)>& equation) const {
  WholeField x(grid.points());
  WholeField back(grid.points());
  for (Index n = 0; n < grid.points(); ++n) {
    Equation e = equation({n % grid.nx, n / plane(), n % plane() / grid.nx});
    if (n >= plane()) {
      e.own -= e.below * back[n - plane()];
      e.r += e.below * x[n - plane()];
    }
    x[n] = e.r / e.own;
    back[n] = e.above / e.own;
  }
  for (Index n = grid.points() - plane() - 1; n >= 0; --n) x[n] += back[n] * x[n + plane()];
  return x;
}

}  // namespace millrace::inline physics::reference
