#include "physics/reference_step.hpp"

#include <cmath>
#include <numbers>
#include <utility>

#include "case/scales.hpp"
#include "case/step_size.hpp"
#include "physics/forces.hpp"
#include "physics/scheme.hpp"

namespace millrace::inline physics {
namespace {

// A cell's (i, j, k), and a move of n cells along an axis.
using Cell = std::array<Index, kComponents>;
Cell moved(Cell cell, int axis, Index n) {
  cell[axis] += n;
  return cell;
}

// One row of own x[j] - below x[j - 1] - above x[j + 1] = r.
struct Equation {
  double own, below, above, r;
};

// The advanced fields at one time: u, v and w, and then the scalars.
struct Level {
  std::vector<WholeField> fields;
  double time = 0;
};

class Operators {
 public:
  explicit Operators(const Case& given)
      : settings(given), grid(given.grid), walls(walls_of(given)) {}

  // Periodic in x and z.
  double at(const WholeField& f, Cell c) const {
    return f[(c[1] * grid.nz + wrap(c[2], grid.nz)) * grid.nx + wrap(c[0], grid.nx)];
  }
  double at(const Level& u, int field, Cell c) const {
    for (const Wall& wall : walls)
      if (c[1] == wall.beyond)
        return ghost(wall, field, c[0], u.time).of(at(u.fields[field], {c[0], wall.inside, c[2]}));
    return at(u.fields[field], c);
  }
  Ghost ghost(const Wall& wall, int field, Index i, double time) const {
    Ghost rule = field < kComponents ? wall.ghosts[field] : wall.scalars[field - kComponents];
    if (const auto& wave = settings.walls.oscillation; wave && field == kW && !wall.slips()) {
      const double x =
          (static_cast<double>(i) + 0.5) * grid.dx() + settings.flow.frame_velocity * time;
      rule.offset += 2 * wave->amplitude *
                     std::sin(2 * std::numbers::pi * time / wave->period - wave->wavenumber * x);
    }
    return rule;
  }
  // A cell's length, and the distance to its centre from the one behind.
  double length(int axis, Index j) const {
    return axis == kU ? grid.dx() : axis == kV ? grid.dy(j) : grid.dz();
  }
  double gap(int axis, Index j) const { return axis == kV ? grid.gap(j) : length(axis, j); }

  double div(const Level& u, Cell c) const {
    double sum = 0;
    for (int axis = 0; axis < kComponents; ++axis)
      sum += (at(u, axis, moved(c, axis, 1)) - at(u, axis, c)) / length(axis, c[1]);
    return sum;
  }
  double grad(const WholeField& p, int axis, Cell c) const {
    return axis == kV && c[1] == 0 ? 0 : (at(p, c) - at(p, moved(c, axis, -1))) / gap(axis, c[1]);
  }
  // The velocity along `axis` through the near side of a component's volume, which is half of each
  // of two cells. A scalar's volume is its cell.
  double carrier(const Level& u, int component, int axis, Cell c) const {
    if (component >= kComponents) return at(u, axis, c);
    const Cell behind = moved(c, component, -1);
    const double share = component == kV && axis != kV ? grid.dy(c[1]) / grid.gap(c[1]) / 2 : 0.5;
    return share * at(u, axis, c) + (1 - share) * at(u, axis, behind);
  }

  WholeField field(const std::function<double(Cell)>& value) const {
    WholeField f;
    for (Index j = 0; j < grid.ny(); ++j)
      for (Index k = 0; k < grid.nz; ++k)
        for (Index i = 0; i < grid.nx; ++i) f.push_back(value({i, j, k}));
    return f;
  }
  std::vector<double> plane_means(const WholeField& f) const {
    std::vector<double> means(grid.ny());
    for (Index n = 0; n < std::ssize(f); ++n)
      means[n / plane()] += f[n] / static_cast<double>(plane());
    return means;
  }
  // Thomas's algorithm along every vertical line.
  WholeField solve_lines(const std::function<Equation(Cell)>& equation) const {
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
  Index plane() const { return grid.nx * grid.nz; }

  const Case& settings;
  const Grid& grid;
  const Walls walls;
};

// The forces of physics/forces.hpp on one component.
double body_force(const Operators& op, const Level& now, int c, Cell cell) {
  const Case& settings = op.settings;
  if (c == kV && cell[1] == 0) return 0;
  std::array<double, kComponents> u{};
  double squared_speed = 0;
  const auto canopy = canopy_velocity(settings);
  for (int axis = 0; axis < kComponents; ++axis) {
    u[axis] =
        axis == c
            ? op.at(now, c, cell)
            : (op.carrier(now, c, axis, cell) + op.carrier(now, c, axis, moved(cell, axis, 1))) / 2;
    squared_speed += (u[axis] - canopy[axis]) * (u[axis] - canopy[axis]);
  }
  const auto& rotation = settings.flow.rotation;
  const int a = (c + 1) % kComponents;
  const int b = (c + 2) % kComponents;
  double force = uniform_force(settings)[c] - 2 * (rotation[a] * u[b] - rotation[b] * u[a]) -
                 canopy_drag(settings, c, cell[1]) * std::sqrt(squared_speed) * (u[c] - canopy[c]);
  for (int n = 0; c == kV && n < std::ssize(settings.scalars); ++n)
    force +=
        settings.scalars[n].buoyancy *
        (op.at(now, kComponents + n, cell) + op.at(now, kComponents + n, moved(cell, kV, -1))) / 2;
  return force;
}

// The change of one field in a stage that ends at `end_time`. `band` is the field's own, and
// `source` is every term but advection and diffusion.
Equation stage_equation(const Operators& op, const Band& band, const Stage& stage, double h,
                        double end_time, const Level& now, const Level& older, int c, Cell cell,
                        double source) {
  const Index j = cell[1];
  if (c == kV && j == 0) return {1, 0, 0, 0};
  const double own = op.at(now, c, cell);
  Equation e{1 + h * stage.viscous.next * band.link_to_walls(c, j), 0, 0,
             stage.carry * (own - op.at(older, c, cell)) + h * stage.rate * source};
  for (int axis = 0; axis < kComponents; ++axis) {
    for (const Index side : {-1, 1}) {
      const Cell neighbour = moved(cell, axis, side);
      const double rise = op.at(now, c, neighbour) - own;
      const double volume = c == kV ? op.gap(axis, j) : op.length(axis, j);
      const double distance = c == kV ? op.length(axis, std::min(j, neighbour[1]))
                                      : op.gap(axis, std::max(j, neighbour[1]));
      const double inflow = -side * op.carrier(now, c, axis, side < 0 ? cell : neighbour);
      e.r += h * stage.rate * (band.viscosity() / distance + inflow / 2) / volume * rise;
      if (axis != kV) continue;

      const double limit = kExplicitCflInY * distance / h;
      const double advective = h * (inflow - std::clamp(inflow, -limit, limit)) / (2 * volume);
      const Links links = band.implicit_links(c, j);
      const double viscous = h * (side < 0 ? links.below : links.above);
      const double older_rise = op.at(older, c, neighbour) - op.at(older, c, cell);
      e.r +=
          (stage.viscous.older * viscous + stage.advective.older * advective) * (older_rise - rise);
      const double link = stage.viscous.next * viscous + stage.advective.next * advective;
      (side < 0 ? e.below : e.above) = link;
      e.own += link;
      if (c >= kComponents) {  // a scalar's excess is in flux form
        e.own -= 2 * stage.advective.next * advective;
        e.r += 2 * stage.advective.older * advective * (op.at(older, c, cell) - own);
      }
      for (const Wall& wall : op.walls)
        if (neighbour[1] == wall.beyond)
          e.r += link * (op.ghost(wall, c, cell[0], end_time).offset -
                         op.ghost(wall, c, cell[0], now.time).offset);
    }
  }
  return e;
}

// Takes back what the last stage's advection made of a scalar, out of its input's divergence.
WholeField conserved(const Operators& op, const Band& band, double h, const Level& now,
                     const Level& older, int c) {
  const auto made_of = [&](const std::function<double(Cell)>& value) {
    return op.plane_means(op.field(
        [&](Cell cell) { return h * kStages.back().rate * op.div(older, cell) * value(cell); }));
  };
  const std::vector<double> mean = op.plane_means(now.fields[c]);
  const std::vector<double> by_means = made_of([&](Cell cell) { return mean[cell[1]]; });
  const std::vector<double> by_rest =
      made_of([&](Cell cell) { return op.at(older, c, cell) - mean[cell[1]]; });
  double total = 0;
  double weighted_height = 0;
  for (Index j = 0; j < op.grid.ny(); ++j) {
    total += op.grid.dy(j) * by_means[j];
    weighted_height += op.grid.dy(j) * band.weight()[j];
  }
  return op.field([&](Cell cell) {
    return op.at(now, c, cell) - by_rest[cell[1]] -
           band.weight()[cell[1]] * total / weighted_height;
  });
}

// An estimate of the phi that would remove a velocity's divergence.
WholeField relaxed(const Case& settings, const Operators& op, const Level& u, bool along_lines) {
  return op.solve_lines([&](Cell cell) -> Equation {
    const auto [rest, below, above] = relaxation_row(settings, cell[1], along_lines);
    return {rest + below + above, below, above, -op.div(u, cell)};
  });
}

}  // namespace

void reference_step(const Case& settings, const Band& band, double h, const PoissonSolve& solve,
                    ReferenceFlow& flow) {
  const Operators op(settings);
  const Grid& grid = settings.grid;
  const std::vector<double>& weight = band.weight();
  // A mean over a step stands at the step's middle.
  const auto extrapolated = [&](double last, double before, double time) {
    return flow.dt > 0 ? last + (flow.dt + 2 * time) / (flow.dt + flow.dt_before) * (last - before)
                       : last;
  };
  const auto pressure_at = [&](double time, Cell cell) {
    return extrapolated(op.at(flow.p, cell), op.at(flow.p_before, cell), time);
  };

  const std::vector<double> mean_u = op.plane_means(flow.velocity[kU]);
  const std::vector<double> mean_w = op.plane_means(flow.velocity[kW]);
  Level now{{flow.velocity.begin(), flow.velocity.end()}, flow.time};
  std::vector<Band> bands(kComponents, band);
  for (const WholeField& scalar : flow.scalars) {
    bands.emplace_back(settings, StepSize(settings).longest(), std::ssize(bands) - kComponents);
    now.fields.push_back(scalar);
  }
  Level older = now;
  for (std::size_t n = 0; n < kStages.size(); ++n) {
    const Stage& stage = kStages[n];
    const WholeField phi = relaxed(settings, op, now, flow.noise > kNoiseThatNeedsLines);
    const WholeField p = op.field([&](Cell cell) {
      return pressure_at(stage.node * h, cell) + stage.relaxation / h * op.at(phi, cell);
    });
    Level next{{}, flow.time + h * (n + 1 < kStages.size() ? kStages[n + 1].node : 1)};
    for (int c = 0; c < std::ssize(bands); ++c) {
      const WholeField change = op.solve_lines([&](Cell cell) {
        double source = c < kComponents ? body_force(op, now, c, cell) - op.grad(p, c, cell)
                                        : settings.scalars[c - kComponents].source;
        if (c == kU) source += extrapolated(flow.force, flow.force_before, stage.node * h);
        if (c == kU || (c == kW && has_cross_flow(settings)))
          source += kMeanFlowShare * (c == kU ? mean_u : mean_w)[cell[1]] *
                    (op.div(now, cell) + op.div(now, moved(cell, c, -1))) / 2;
        return stage_equation(op, bands[c], stage, h, next.time, now, older, c, cell, source);
      });
      next.fields.push_back(
          op.field([&](Cell cell) { return op.at(now, c, cell) + op.at(change, cell); }));
    }
    older = std::exchange(now, next);
  }

  // Take back the momentum that the last stage's advection made out of its input's divergence.
  for (const int c : {kU, kW}) {
    const std::vector<double> drift = op.plane_means(op.field([&](Cell cell) {
      return op.div(older, cell) * (op.at(older, c, cell) + op.at(older, c, moved(cell, c, 1))) / 2;
    }));
    now.fields[c] = op.field([&](Cell cell) {
      return op.at(now, c, cell) - h * kStages.back().rate * weight[cell[1]] * drift[cell[1]];
    });
  }

  for (int c = kComponents; c < std::ssize(bands); ++c)
    flow.scalars[c - kComponents] = conserved(op, bands[c], h, now, older, c);

  // Restore the flow rate.
  double added = 0;
  if (settings.flow.bulk_velocity) {
    const std::vector<double> mean = op.plane_means(now.fields[kU]);
    double weighted_height = 0;
    for (Index j = 0; j < grid.ny(); ++j) {
      added += grid.dy(j) * (*settings.flow.bulk_velocity - settings.flow.frame_velocity - mean[j]);
      weighted_height += grid.dy(j) * weight[j];
    }
    added /= weighted_height;
  }

  // Project.
  const WholeField source = op.field([&](Cell cell) { return op.div(now, cell) / h; });
  const auto [least, most] = std::ranges::minmax(source);
  flow.noise = h * h * std::max(-least, most);
  const WholeField phi = solve(source);
  for (int c = 0; c < kComponents; ++c)
    flow.velocity[c] = op.field([&](Cell cell) {
      return op.at(now, c, cell) +
             (c == kV ? 1 : weight[cell[1]]) * ((c == kU ? added : 0) - h * op.grad(phi, c, cell));
    });
  const WholeField p = op.field([&](Cell cell) {
    const auto rise = [&](Index side, double link) {
      return link != 0 ? link * (op.at(phi, moved(cell, kV, side)) - op.at(phi, cell)) : 0;
    };
    const Links link = band.pressure_links(cell[1]);
    return pressure_at(h / 2, cell) + op.at(phi, cell) -
           kStages.back().viscous.next * h * (rise(-1, link.below) + rise(1, link.above));
  });
  const double force = extrapolated(flow.force, flow.force_before, h / 2) + added / h;
  flow.p_before = std::exchange(flow.p, p);
  flow.force_before = std::exchange(flow.force, force);
  flow.dt_before = std::exchange(flow.dt, h);
  flow.time += h;
}

}  // namespace millrace::inline physics
