#include "case/scales.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/portable_math.hpp"
#include "case/ambient.hpp"
#include "case/bisection.hpp"
#include "case/drives.hpp"
#include "case/friction.hpp"
#include "case/relief.hpp"
#include "case/terms/forces.hpp"
#include "case/terms/traits.hpp"
#include "case/terms/turbines.hpp"
#include "case/timetables.hpp"
#include "case/walls/wall_facts.hpp"

namespace millrace::inline cases {
namespace {

constexpr double kFrameShareOfBulk = 0.77;
// That is this many friction velocities at Re_tau 1000. A faster grid would outrun the walls'
// eddies by more, which shortens the step and blurs them. So the share then falls, as far as the
// second (journal/wall-stages.md).
constexpr double kFastestFrameInWallUnits = 15.5;
constexpr double kLeastFrameShareOfBulk = 0.6;
// Turbulent Couette flow has the friction of a channel whose bulk is this part of its walls' speed.
constexpr double kBulkLikeSliding = 0.88;
constexpr double kLeastTurbulentSliding = 330;  // as a Reynolds number
// Plumes reach about this part of the free-fall speed.
constexpr double kShareOfFreeFall = 0.3;
constexpr double kMostWallChange = 0.05;  // in a step, of the range of a value or a flux

// All the drags that stand on one wall, as one canopy.
struct Stand {
  double linear = 0, quadratic = 0;  // their coefficients, summed over the height
  double height = 0;
};

Stand stand_on(const Case& settings, Index side) {
  Stand stand;
  if (side == terms::kLowerWall)
    stand = {0, settings.canopy.drag * settings.canopy.height, settings.canopy.height};
  for (const terms::Cover& cover : terms::wall_survey_of(settings).covers) {
    const double amount = terms::Forces::of(settings).at(cover.force).factor.at(0) * cover.amount;
    if (cover.side != side || amount == 0) continue;
    (cover.is_linear ? stand.linear : stand.quadratic) += amount;
    stand.height = std::lerp(stand.height, cover.height, amount / (stand.linear + stand.quadratic));
  }
  return stand;
}

// The part of a smooth channel's bulk velocity that is left beside one wall, at the same friction.
// A canopy takes all the stress at some speed, and a logarithmic layer stands on that, where there
// is room.
double share_over_stand(const Case& settings, Index side, double bulk_over_friction,
                        double friction) {
  const Stand stand = stand_on(settings, side);
  if (stand.linear + stand.quadratic == 0 || !(bulk_over_friction > 0)) return 1;
  const double half = stand.linear / (2 * friction);
  const double room = std::clamp(2 - 2 * stand.height / height_of(settings.grid), 0.0, 1.0);
  const double rough = 1 / (half + std::sqrt(half * half + stand.quadratic)) +
                       room * 2.5 * portable::log(1 + 0.5 / stand.height);
  return std::min(rough / bulk_over_friction, 1.0);
}

// Likewise over a relief, whose roughness function is guessed from its height in wall units and its
// slope, to within about 1 on sinusoids.
double share_over_relief(const Case& settings, double bulk, double friction) {
  constexpr double kLeastShare = 0.3;
  const Relief& relief = relief_of(settings);
  if (relief.mean_slope == 0 || !(bulk > 0)) return 1;
  const double deficit =
      2.5 * portable::log(relief.mean_deviation * friction / settings.flow.viscosity) +
      1.1 * portable::log(relief.mean_slope) + 1.8;
  return std::clamp(1 - deficit * friction / (bulk * height_of(settings.grid)), kLeastShare, 1.0);
}

// And over all that the walls have. A smooth channel has that bulk and that friction velocity, and
// this one has the friction velocity `own`.
double share_over_ground(const Case& settings, double bulk, double friction, double own) {
  const double lower = share_over_stand(settings, terms::kLowerWall, bulk / friction, own);
  const double upper = share_over_stand(settings, terms::kUpperWall, bulk / friction, own);
  return (bulk > 0 ? fluid_share(settings) : 1) *
         std::min(share_over_relief(settings, bulk, friction),
                  settings.walls.open ? lower : (upper + lower) / 2);
}

// A linear drag's share depends on the answer. The geometric mean makes the iteration contract.
double friction_over_ground(const Case& settings, double bulk) {
  constexpr int kIterations = 50;
  const double smooth = friction_velocity_for(bulk, settings.flow.viscosity);
  const auto after = [&](double own) {
    return smooth / share_over_ground(settings, bulk, smooth, own);
  };
  double friction = smooth;
  const bool is_linear =
      std::ranges::any_of(terms::wall_survey_of(settings).covers, &terms::Cover::is_linear);
  for (int n = 0; is_linear && n < kIterations; ++n)
    friction = std::sqrt(friction * after(friction));
  return after(friction);
}

// The walls' slip takes a part of the bulk velocity, and the rest makes the friction.
double friction_past_walls(const Case& settings, double bulk) {
  if (slip_under(settings, 1) == 0 || bulk == 0) return friction_over_ground(settings, bulk);
  return friction_over_ground(settings, root_between(0, bulk, [&](double rest) {
                                const double friction = friction_over_ground(settings, rest);
                                return rest + slip_under(settings, friction * friction) - bulk;
                              }));
}

// The bulk velocity along a push, past the walls. Rotation about y turns the flow across it.
double speed_along(const Case& settings, double push) {
  if (push == 0) return push;
  const double speed = speed_under_stress(settings, stress_under_push(settings, push));
  const double turn = speed * (2 * std::abs(settings.flow.rotation[1])) / push;
  return std::copysign(speed / (1 + turn * turn), push);
}

// Whose square is their work over a half-height, or else the pressure that balances them.
double speed_of_mapped_forces(const Case& settings) {
  using terms::Forces;
  double force = 0;
  for (const Forces::Kind kind : {Forces::kAlongX, Forces::kAlongY, Forces::kAlongZ})
    force += Forces::sizes(settings, kind).mean_size;
  return std::sqrt(force);
}

// The pressure balances a force that varies only along its own direction, but for its mean.
bool has_shearing_force(const Case& settings) {
  for (const terms::MappedForce& force : terms::Forces::of(settings))
    for (std::size_t kind = 0; const auto own_axis : {&Box::x, &Box::y, &Box::z})
      if (const auto found = force.maps.find(std::string(kMapsOfForces.at(kind++)));
          found != force.maps.end() &&
          found->second.period().size() > (found->second.period().*own_axis).size())
        return true;
  return false;
}

// Whether the scalar may at some time put light fluid under heavy.
bool may_overturn(const ScalarSettings& scalar) {
  const auto& [bottom, top] = scalar.values;
  const double b = scalar.buoyancy;
  const auto first_beside = [&](const Polyline& wall, double y) {
    return b * (scalar.initial ? scalar.initial->at(y) : wall.at(0));
  };
  const auto lightness = [b](Polyline::Point point) { return b * point[1]; };
  return (bottom && top && bottom->greatest(b) + top->greatest(-b) > 0) ||
         scalar.fluxes[0].greatest(b) > 0 || scalar.fluxes[1].greatest(-b) > 0 ||
         (top && (b * scalar.source > 0 || -top->greatest(-b) < first_beside(*top, 1))) ||
         (bottom && (b * scalar.source < 0 || bottom->greatest(b) > first_beside(*bottom, -1))) ||
         (scalar.initial && !std::ranges::is_sorted(scalar.initial->points(), {}, lightness));
}

double change_rate(const Polyline& line, double time) {
  const double allowed = kMostWallChange * (line.greatest() - line.least());
  double rate = 0;
  for (std::size_t n = 1; n < line.points().size(); ++n) {
    const Polyline::Point from = line.points()[n - 1], to = line.points()[n];
    const double slope = std::abs(to[1] - from[1]) / (to[0] - from[0]);
    if (to[0] > time && slope > 0)
      rate = std::max(rate, 1 / std::max(from[0] - time, allowed / slope));
  }
  return rate;
}

}  // namespace

double thinnest_cell(const Grid& grid) {
  double thinnest = INFINITY;
  for (Index j = 0; j < grid.ny(); ++j) thinnest = std::min(thinnest, grid.dy(j));
  return thinnest;
}

double fluid_share(const Case& settings) {
  return 1 - relief_of(settings).mean_height / height_of(settings.grid);
}

bool has_moving_walls(const Case& settings) {
  const WallSettings& walls = settings.walls;
  const auto& [bottom, top] = drives_of(settings).walls;
  return walls.bottom_velocity != InPlane{} || walls.top_velocity != InPlane{} ||
         walls.oscillation || bottom || top;
}

bool is_buoyant(const Case& settings) {
  return std::ranges::any_of(settings.scalars, [](const auto& s) { return s.buoyancy != 0; });
}

bool has_skewed_stress(const Case& settings) { return !terms::traits_of(settings).stress_along_x; }

bool has_stress_without_sign(const Case& settings) {
  const auto& [bottom, top] = drives_of(settings).walls;
  return settings.flow.rotation[kV] != 0 || sliding_velocity(settings) != InPlane{} ||
         (!settings.walls.open && bottom != top) || terms::wall_survey_of(settings).is_pushed_aside;
}

bool has_cross_flow(const Case& settings) { return !terms::traits_of(settings).no_cross_flow; }

double rotation_rate(const Case& settings) {
  const auto [x, y, z] = settings.flow.rotation;
  return 2 * std::sqrt(x * x + y * y + z * z);
}

double wave_frequency_in_frame(const Case& settings) {
  const auto wave = sine_on_walls(settings);
  return wave
             ? 2 * std::numbers::pi / wave->period - wave->wavenumber * settings.flow.frame_velocity
             : 0;
}

InPlane sliding_velocity(const Case& settings) {
  const WallSettings& walls = settings.walls;
  if (walls.open) return {};
  return {(walls.top_velocity[0] - walls.bottom_velocity[0]) / 2,
          (walls.top_velocity[1] - walls.bottom_velocity[1]) / 2};
}

InPlane mean_wall_velocity(const Case& settings) {
  const InPlane bottom = settings.walls.bottom_velocity;
  const InPlane sliding = sliding_velocity(settings);
  return {bottom[0] + sliding[0], bottom[1] + sliding[1]};
}

InPlane through_flow(const Case& settings) {
  const InPlane walls = mean_wall_velocity(settings);
  const FlowSettings& flow = settings.flow;
  const InPlane outer =
      flow.geostrophic_wind.value_or(InPlane{flow.expected_bulk_velocity, walls[1]});
  return {outer[0] - walls[0], outer[1] - walls[1]};
}

// Their thrust for each unit of volume, over the bulk velocity's square, by momentum theory.
double drag_of_turbines(const Case& settings) {
  double thrust = 0;
  for (const terms::Turbine& turbine : terms::Turbines::of(settings)) {
    const double along = portable::cos(turbine.yaw * std::numbers::pi / 180);
    thrust += along * turbine.thrust(along * 4 / (4 + turbine.thrust_coefficient));
  }
  return thrust > 0 ? thrust / (settings.grid.lx * height_of(settings.grid) * settings.grid.lz) : 0;
}

Resistance resistance_of(const Case& settings) {
  using terms::Forces;
  return {Forces::mean(settings, Forces::kLinearDrag, 0, 0),
          drag_of_turbines(settings) + Forces::mean(settings, Forces::kQuadraticDrag, 0, 0)};
}

InPlane mean_push(const Case& settings) {
  using terms::Forces;
  return {
      settings.flow.pressure_gradient.value_or(0) + Forces::mean(settings, Forces::kAlongX, 0, 0),
      Forces::mean(settings, Forces::kAlongZ, 0, 0)};
}

double speed_under_stress(const Case& settings, double stress) {
  const double friction = std::sqrt(stress * fluid_share(settings));
  const double speed = bulk_velocity_for(friction, settings.flow.viscosity);
  return speed * share_over_ground(settings, speed, friction, friction) +
         slip_under(settings, stress);
}

double stress_under_push(const Case& settings, double push) {
  const Resistance own = resistance_of(settings);
  if (own.drag == 0 && own.damping == 0) return std::abs(push);
  return root_between(0, std::abs(push), [&](double stress) {
    const double speed = speed_under_stress(settings, stress);
    return stress + own.drag * speed * speed + own.damping * speed - std::abs(push);
  });
}

double unturned_speed(const Case& settings) {
  return speed_under_stress(settings, stress_under_push(settings, mean_push(settings)[0]));
}

std::optional<double> value_drawn_to(const Case& settings, const ScalarSettings& scalar) {
  if (const auto value = value_on_entry(settings, scalar)) return value;
  return terms::mapped_decay(settings, scalar) > 0 ? std::optional(0.0) : std::nullopt;
}

double span_of_given_values(const ScalarSettings& scalar, std::optional<double> another) {
  double least = another.value_or(INFINITY), greatest = another.value_or(-INFINITY);
  for (const auto* given : {&scalar.values.front(), &scalar.values.back(), &scalar.initial}) {
    if (!*given) continue;
    least = std::min(least, (*given)->least());
    greatest = std::max(greatest, (*given)->greatest());
  }
  return std::max(greatest - least, 0.0);
}

double wall_change_rate(const Case& settings, double time) {
  double rate = 0;
  for_each_table(settings, [&](auto /*key*/, const Polyline& table) {
    rate = std::max(rate, change_rate(table, time));
  });
  return rate;
}

double scalar_spread(const Case& settings, const ScalarSettings& scalar) {
  double flux = std::abs(scalar.source) + terms::mapped_sources(settings, scalar).mean_size;
  for (const Polyline& wall : scalar.fluxes)
    flux = std::max({flux, wall.greatest(), -wall.least()});
  // What carries a flux across: conduction, sheared turbulence, or the plumes that it drives
  // itself.
  const double plumes =
      flux * scalar.buoyancy != 0 ? portable::pow(flux * std::abs(scalar.buoyancy), 1.0 / 3) : 0;
  const double transfer = std::max({scalar.diffusivity(settings.flow),
                                    settings.flow.expected_friction_velocity / 15, plumes / 15});
  return std::max({span_of_given_values(scalar, value_drawn_to(settings, scalar)),
                   transfer > 0 ? flux / transfer : 0, scalar.noise});
}

double convective_speed(const Case& settings) {
  double fall = 0;
  for (const ScalarSettings& scalar : settings.scalars)
    if (may_overturn(scalar) || terms::mapped_sources(settings, scalar).greatest > 0 ||
        value_drawn_to(settings, scalar))
      fall += std::abs(scalar.buoyancy) * scalar_spread(settings, scalar);
  return kShareOfFreeFall * std::sqrt(fall * height_of(settings.grid));
}

double driven_convection(const Case& settings, double from, double to) {
  Case held = held_within(settings, from, to);
  for (ScalarSettings& scalar : held.scalars) {
    scalar.initial.reset();
    scalar.noise = 0;
  }
  return convective_speed(held);
}

double convection_until(const Case& settings, double time) {
  return convective_speed(held_within(settings, 0, time));
}

double stirring_speed(const Case& settings) {
  const InPlane through = through_flow(settings);
  return std::copysign(
      std::max({std::abs(through[0]), std::abs(through[1]),
                std::abs(speed_along(settings, mean_push(settings)[1])),
                has_shearing_force(settings) ? speed_of_mapped_forces(settings) : 0,
                norm(sliding_velocity(settings)), convective_speed(settings)}),
      through[0]);
}

double usual_speed(const Case& settings) {
  const WallSettings& walls = settings.walls;
  return std::max({std::abs(stirring_speed(settings)), speed_of_mapped_forces(settings),
                   drives_of(settings).greatest_speed,
                   std::abs(settings.flow.expected_bulk_velocity), norm(walls.bottom_velocity),
                   norm(walls.top_velocity),
                   std::abs(sine_on_walls(settings).value_or(Oscillation{}).amplitude)});
}

void expect_velocities(Case& settings) {
  if (has_ambient(settings)) {
    Case ambient = ambient_of(settings);
    expect_velocities(ambient);
    settings.flow = ambient.flow;
    return;
  }
  FlowSettings& flow = settings.flow;
  const double nu = flow.viscosity;
  const double coriolis = 2 * std::abs(flow.rotation[1]);
  const InPlane push = mean_push(settings);
  double& friction = flow.expected_friction_velocity;
  if (flow.bulk_velocity || flow.geostrophic_wind) {
    flow.expected_bulk_velocity =
        flow.bulk_velocity ? *flow.bulk_velocity : (*flow.geostrophic_wind)[0];
    const InPlane through = through_flow(settings);
    const double speed = through[1] == 0 ? std::abs(through[0]) : norm(through);
    friction = friction_past_walls(settings, speed);
    // A laminar Ekman layer's.
    friction = std::max(friction, std::sqrt(speed * std::sqrt(nu * coriolis)));
  } else {
    friction = std::sqrt(std::abs(push[0]) * fluid_share(settings));
    flow.expected_bulk_velocity = mean_wall_velocity(settings)[0] + speed_along(settings, push[0]);
  }
  friction = std::max(friction, std::sqrt(std::abs(push[1]) * fluid_share(settings)));
  if (const double sliding = norm(sliding_velocity(settings)); sliding > 0) {
    friction = std::max(friction, sliding < kLeastTurbulentSliding * nu
                                      ? std::sqrt(nu * sliding)
                                      : friction_velocity_for(kBulkLikeSliding * sliding, nu));
  }
}

double automatic_frame(const Case& settings) {
  if (relief_of(settings).mean_slope != 0) return 0;
  const double walls = mean_wall_velocity(settings)[0] + expected_slip(settings);
  const double bulk = settings.flow.expected_bulk_velocity - walls;
  const double fastest = kFastestFrameInWallUnits * settings.flow.expected_friction_velocity;
  const bool outruns = settings.flow.viscosity > 0 && kFrameShareOfBulk * std::abs(bulk) > fastest;
  return walls + bulk * (outruns ? std::max(fastest / std::abs(bulk), kLeastFrameShareOfBulk)
                                 : kFrameShareOfBulk);
}

}  // namespace millrace::inline cases
