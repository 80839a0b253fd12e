#include "physics/reference/terms.hpp"

#include <cmath>
#include <numbers>

#include "case/phases.hpp"
#include "case/terms/forces.hpp"
#include "case/terms/sponge.hpp"

namespace millrace::inline physics::reference {
namespace {

using Vector = std::array<double, kComponents>;

// Over the six sides, weight(side) times the neighbour's value less the cell's.
double exchange(const WholeGrid& whole, const Level& now, int field, Cell cell,
                const auto& weight) {
  const double own = whole.at(now, field, cell);
  double sum = 0;
  for (int axis = 0; axis < kComponents; ++axis) {
    for (const Index towards : {-1, 1}) {
      const Side side = whole.side(now, field, cell, axis, towards);
      sum += weight(side) * (whole.at(now, field, side.neighbour) - own);
    }
  }
  return sum;
}

double advection(const WholeGrid& whole, const Level& now, int field, Cell cell) {
  return exchange(whole, now, field, cell,
                  [](const Side& side) { return side.inflow / (2 * side.width); });
}

double diffusion(const WholeGrid& whole, const Level& now, int field, Cell cell) {
  const Case& settings = whole.settings;
  const double prandtl = field < kComponents ? 1 : settings.scalars[field - kComponents].prandtl;
  return exchange(whole, now, field, cell, [&](const Side& side) {
    return settings.flow.viscosity / prandtl / (side.distance * side.width);
  });
}

// In the walls' frame, where component c lives, and relative to a velocity along the walls.
Vector relative_velocity(const WholeGrid& whole, const Level& now, int c, Cell cell, InPlane to) {
  Vector u{whole.settings.flow.frame_velocity - to[0], 0, -to[1]};
  for (int axis = 0; axis < kComponents; ++axis) {
    const auto inflow = [&](Index towards) {
      return whole.side(now, c, cell, axis, towards).inflow;
    };
    u[axis] += axis == c ? whole.at(now, c, cell) : (inflow(-1) - inflow(1)) / 2;
  }
  return u;
}

// With the pressure gradient that balances it on the geostrophic wind. Along x, the change of that
// is the added force.
double coriolis(const WholeGrid& whole, const Level& now, int c, Cell cell) {
  const FlowSettings& flow = whole.settings.flow;
  if (flow.rotation == Vector{}) return 0;
  const InPlane wind =
      c == kU ? wind_at(whole.settings, 0) : wind_at(whole.settings, now.time, whole.step);
  const Vector u = relative_velocity(whole, now, c, cell, wind);
  const int a = (c + 1) % kComponents;
  const int b = (c + 2) % kComponents;
  return -2 * (flow.rotation[a] * u[b] - flow.rotation[b] * u[a]);
}

// It acts on the part of the control volume that lies below the canopy's top.
double drag(const WholeGrid& whole, const Level& now, int c, Cell cell) {
  const Case& settings = whole.settings;
  const std::vector<double>& faces = settings.grid.y_faces;
  const Index j = cell[kV];
  const double bottom = c == kV ? (faces[j - 1] + faces[j]) / 2 : faces[j];
  const double top = c == kV ? (faces[j] + faces[j + 1]) / 2 : faces[j + 1];
  const double covered = std::clamp(faces[0] + settings.canopy.height, bottom, top) - bottom;
  if (covered == 0) return 0;
  const Vector u =
      relative_velocity(whole, now, c, cell, wall_velocity_at(settings, 0, now.time, whole.step));
  return -settings.canopy.drag * covered / (top - bottom) * std::hypot(u[kU], u[kV], u[kW]) * u[c];
}

double buoyancy(const WholeGrid& whole, const Level& now, int c, Cell cell) {
  double force = 0;
  int field = kComponents;
  for (const ScalarSettings& scalar : whole.settings.scalars) {
    const double sum = whole.at(now, field, cell) + whole.at(now, field, moved(cell, kV, -1));
    force += scalar.buoyancy * sum / 2;
    ++field;
  }
  return c == kV ? force : 0;
}

}  // namespace

double mapped_forces(const WholeGrid& whole, const Level& now, int field, Cell cell) {
  const Case& settings = whole.settings;
  const Grid& grid = whole.grid;
  const double x = static_cast<double>(cell[kU]) - (field == kU ? 0.5 : 0) +
                   first_x_at(settings, now.time) / grid.dx();
  const auto value_of = [&](const CellMap& map) {
    double sum = 0, heights = 0;
    for (const Cell side : {cell, field == kV || field == kW ? moved(cell, field, -1) : cell}) {
      const auto at = [&](double i) -> double {
        return map.at(side[kV], side[kW], std::lround(i));
      };
      sum += grid.dy(side[kV]) *
             std::lerp(at(std::floor(x)), at(std::floor(x) + 1), x - std::floor(x));
      heights += grid.dy(side[kV]);
    }
    return sum / heights;
  };
  double rate = 0;
  for (const terms::MappedForce& force : terms::Forces::of(settings)) {
    const auto given = [&](const std::string& name) {
      return force.maps.contains(name)
                 ? force.factor.in_step(now.time, whole.step) * value_of(force.maps.at(name))
                 : 0;
    };
    if (field >= kComponents) {
      if (force.scalar == settings.scalars[field - kComponents].name)
        rate += given("source") - given("decay") * whole.at(now, field, cell);
      continue;
    }
    const Vector u = relative_velocity(whole, now, field, cell, {});
    rate += given(std::string("force_") + "xyz"[field]) -
            (given("linear_drag") + given("quadratic_drag") * std::hypot(u[kU], u[kV], u[kW])) *
                u[field];
  }
  return rate;
}

double damping(const WholeGrid& whole, const Level& now, const Level& means, int field, Cell cell) {
  const auto [depth, rate] = whole.settings.own.of<terms::Sponge::Settings>();
  const Index j = cell[kV];
  const double below_top =
      whole.grid.y_faces.back() - (field == kV ? whole.grid.y_faces[j] : whole.grid.y(j));
  if (below_top >= depth) return 0;
  return -rate * std::pow(std::cos(std::numbers::pi / 2 * below_top / depth), 2) *
         (whole.at(now, field, cell) - means.fields[field][j]);
}

double rate_of_change(const WholeGrid& whole, const Level& now, int field, Cell cell) {
  const double transport = advection(whole, now, field, cell) + diffusion(whole, now, field, cell);
  if (field >= kComponents) return transport + whole.settings.scalars[field - kComponents].source;
  return transport + coriolis(whole, now, field, cell) + drag(whole, now, field, cell) +
         buoyancy(whole, now, field, cell);
}

}  // namespace millrace::inline physics::reference
