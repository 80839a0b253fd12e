#include "case/conversion.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/error.hpp"
#include "base/json.hpp"
#include "base/portable_math.hpp"
#include "case/ambient.hpp"
#include "case/drives.hpp"
#include "case/friction.hpp"
#include "case/pulsed_bulk.hpp"
#include "case/reached_flow.hpp"
#include "case/scales.hpp"
#include "case/timetables.hpp"
#include "case/walls/wall_facts.hpp"
#include "grid/resampling.hpp"
#include "grid/start_grid.hpp"

namespace millrace::inline cases {
namespace {

constexpr double kFullTurn = 2 * std::numbers::pi;
// Over a flow rate. It is more than a turbulent flow misses its expected speed by.
constexpr double kMostExcess = 1.25;

// How a case moves its fluid, as seen from the walls' mean motion.
struct Drive {
  InPlane through, sliding;

  bool is_sheared() const { return norm(sliding) > norm(through); }
  InPlane strongest() const { return is_sheared() ? sliding : through; }
};

// Under a pressure gradient, rotation about y turns most of a fast flow along z. That part is left
// out beside a flow rate, whose own is unknown.
Drive drive_of(const Case& settings, const Case& other) {
  const FlowSettings& flow = settings.flow;
  Drive drive{through_flow(settings), sliding_velocity(settings)};
  const double push = flow.bulk_velocity ? 0 : mean_push(settings)[0], gradient = std::abs(push);
  if (gradient != 0 && !flow.geostrophic_wind && !other.flow.bulk_velocity)
    drive.through[1] =
        drive.through[0] * 2 * flow.rotation[1] * unturned_speed(settings) / gradient;
  // A laminar flow is far faster than the expected, turbulent one.
  if (gradient != 0 && other.flow.bulk_velocity && stays_laminar(settings))
    drive.through[0] = push / (3 * flow.viscosity);
  return drive;
}

// The child's gradient, among the parent's drags and over its ground.
Case among_obstacles_of(const Case& parent, const Case& child) {
  const double push = mean_push(child)[0];
  if (child.flow.bulk_velocity || child.flow.geostrophic_wind || push == 0) return child;
  Case among = parent;
  among.flow = child.flow;
  among.walls = child.walls;
  among.initial = child.initial;
  *among.flow.pressure_gradient += push - mean_push(among)[0];
  expect_velocities(among);
  return among;
}

// The speed of a smooth, empty channel under that gradient, over the one that is expected.
double gain_without_obstacles(const Case& settings) {
  const double speed = unturned_speed(settings);
  if (settings.flow.bulk_velocity || settings.flow.geostrophic_wind || speed == 0) return 1;
  const double friction = std::sqrt(std::abs(mean_push(settings)[0]));
  return bulk_velocity_for(friction, settings.flow.viscosity) / speed;
}

// Eddies go by the push, whatever the obstacles take of it, and what those leave of the speed can
// only be guessed. So new ones never slow a start, and their removal never speeds it up. The error
// of that guess cancels between two gradients, but not after a flow rate.
Drive drive_of_child(const Case& child, const Case& parent) {
  const Case hindered = among_obstacles_of(parent, child);
  Drive drive = drive_of(hindered, parent);
  const double among = norm(drive.through);
  const double own =
      std::max(norm(drive_of(child, parent).through),
               parent.flow.bulk_velocity ? among * gain_without_obstacles(hindered) : 0);
  if (own > among && among > 0) {
    const double speed = std::clamp(norm(drive_of(parent, child).through), among, own);
    for (double& part : drive.through) part *= speed / among;
  }
  return drive;
}

// If the walls or sources change, it is the one nearest to `speed` that they pass through. A child
// that repeats its parent's has that very speed at `time`.
double driven_convection_near(double speed, double time, const Case& settings) {
  double least = INFINITY, greatest = 0;
  for (const double corner : telling_times(all_tables(settings), {time})) {
    const double then = driven_convection(settings, corner, corner);
    least = std::min(least, then);
    greatest = std::max(greatest, then);
  }
  return std::clamp(speed, least, greatest);
}

// The speeds of the parent's convection and of the child's, as near each other as they may be. A
// flow lags its walls, so it may be as fast as anything in its last turnovers made it. Those grow
// long as the drive nears 0, and then reach back to the start.
std::array<double, 2> convective_speeds(const Case& parent, double time, const Case& child) {
  constexpr double kTurnoversOfLag = 2;
  const double now = driven_convection(parent, time, time);
  const double wanted = driven_convection_near(now, time, child);
  if (now == 0) return {0, wanted};
  const double since = time - kTurnoversOfLag * height_of(parent.grid) / now;
  const double fastest =
      since > 0 ? driven_convection(parent, since, time) : convection_until(parent, time);
  return {std::max(now, std::min(wanted, fastest)), wanted};
}

// The parent, with the buoyancy that the child gives each of its scalars.
Case with_buoyancy_of(const Case& child, Case parent) {
  const std::vector<std::string> stored = scalar_names(parent);
  for (ScalarSettings& scalar : parent.scalars) {
    scalar.buoyancy = 0;
    for (const ScalarSettings& own : child.scalars)
      if (stored_name_of(own, child, stored) == scalar.name) scalar.buoyancy = own.buoyancy;
  }
  return parent;
}

// Of the first kind of drive that either case has. It is 1 unless both have it. A mean flow that
// lags its drive may swing through rest, but its eddies do not. So it counts as having at least the
// speed `aimed_at` by that drive, or else the child's.
double ratio_of_speeds(const Case& parent, double aimed_at, double time, const Case& child) {
  const double wanted = norm(drive_of_child(child, parent).strongest());
  const double reached = norm(drive_of(parent, child).strongest());
  const auto amplitude = [](const Case& settings) {
    return std::abs(settings.walls.oscillation.value_or(Oscillation{}).amplitude);
  };
  const std::array<std::array<double, 2>, 4> speeds{
      {{std::max(reached, std::min(aimed_at, wanted)), wanted},
       convective_speeds(parent, time, child),
       {convective_speed(parent), convective_speed(with_buoyancy_of(child, parent))},
       {amplitude(parent), amplitude(child)}}};
  for (const auto [before, after] : speeds)
    if (before != 0 || after != 0) return before != 0 && after != 0 ? after / before : 1;
  return 1;
}

// Takes the direction of `from` to that of `to`, and what lies to its left to the left, or else,
// if `mirrored`, to the right.
std::array<InPlane, 2> turning(InPlane from, InPlane to, bool mirrored) {
  const double lengths = norm(from) * norm(to), side = mirrored ? -1 : 1;
  const double cosine = (to[0] * from[0] + side * to[1] * from[1]) / lengths;
  const double sine = (to[1] * from[0] - side * to[0] * from[1]) / lengths;
  if (!mirrored && sine == 0)
    return {{{std::copysign(1, cosine), 0}, {0, std::copysign(1, cosine)}}};
  return {{{cosine, -side * sine}, {sine, side * cosine}}};
}

// A periodic box can be turned only by half a turn, so any other angle turns just the mean flow.
// What the child's drive then still lacks is added in its laminar shape.
Conversion between_drives(const Case& parent, double aimed_at, double time, const Case& child) {
  const Drive before = drive_of(parent, child), after = drive_of_child(child, parent);
  const double ratio = ratio_of_speeds(parent, aimed_at, time, child);
  const InPlane from = before.strongest(), to = after.strongest();
  const bool both_driven = from != InPlane{} && to != InPlane{};
  const bool alike = both_driven && before.is_sheared() == after.is_sheared();
  const bool mirrored = parent.flow.rotation[1] * child.flow.rotation[1] < 0;
  const auto turn = alike ? turning(from, to, mirrored) : turning({1, 0}, {1, 0}, false);
  Conversion conversion{.factor = alike && dot(from, to) < 0 ? -ratio : ratio,
                        .walls_before = mean_wall_velocity(parent)};
  for (const int n : {0, 1}) {
    conversion.mean_matrix[n] = {ratio * turn[n][0], ratio * turn[n][1]};
    conversion.mean_matrix[n][n] -= conversion.factor;
    conversion.uniform[n] =
        mean_wall_velocity(child)[n] - conversion.factor * conversion.walls_before[n];
    if (!both_driven) continue;
    conversion.through[n] = after.through[n] - ratio * dot(turn[n], before.through);
    if (!parent.walls.open)
      conversion.sliding[n] = after.sliding[n] - ratio * dot(turn[n], before.sliding);
  }
  return conversion;
}

// Whether the child goes through its parent's timetables again. A flow rate that begins anew at
// another value leaves the field no choice but to follow.
bool repeats_history(const Case& parent, const Case& parent_now, const Case& child) {
  return driving_tables(parent) == driving_tables(child) &&
         parent_now.flow.bulk_velocity == child.flow.bulk_velocity;
}

// To within what a timetable may change between the time that a user meant and a field's own.
bool are_driven_alike(const Case& a, const Case& b) {
  constexpr double kAlike = 0.02;
  return std::ranges::all_of(
      std::array{through_flow, sliding_velocity, mean_wall_velocity}, [&](const auto velocity) {
        return norm(less(velocity(a), velocity(b))) <= kAlike * norm(velocity(b));
      });
}

// The same sine, on the same kind of drive.
bool share_pulsation(const Case& parent, const Case& child) {
  const auto &before = drives_of(parent).pulsation, &after = drives_of(child).pulsation;
  return before && after && before->period == after->period &&
         std::abs(before->amplitude) == std::abs(after->amplitude) &&
         parent.flow.bulk_velocity.has_value() == child.flow.bulk_velocity.has_value();
}

// A child that keeps its parent's drive takes over the flow's lag behind it too, and its swing
// under a pulsation. For any other, the parent counts as far as it has come. `first` is the steady
// flow that the child is to begin with.
Conversion between_histories(const Case& parent, double time, const Case& child,
                             const Case& first) {
  const Case past = share_pulsation(parent, child) ? without_pulsation(parent) : parent;
  if (drives_of(past).pulsation) return between_drives(flow_reached_at(past, time), 0, time, first);
  const Case begun = driven_as_at(past, 0), now = driven_as_at(past, time);
  if (repeats_history(past, now, child) &&
      are_driven_alike(begun, among_obstacles_of(begun, first)))
    return between_drives(begun, 0, time, first);
  if (are_driven_alike(now, among_obstacles_of(now, first)))
    return between_drives(now, 0, time, first);
  // A drive that opposes the child's is still braking the flow that the child wants.
  constexpr double kShareIfOpposed = 1.0 / 3;
  const InPlane aim = drive_of(now, first).strongest();
  const double share = dot(aim, drive_of(first, now).strongest()) < 0 ? kShareIfOpposed : 1;
  return between_drives(flow_reached_at(past, time), share * norm(aim), time, first);
}

// The child's flow at that phase of its pulsation, had it run for `time` under its first drive.
Case flow_at_phase(const Case& child, double phase, double time) {
  Case pulsed = driven_as_at(child, 0);
  const Pulsation& pulsation = drives_of(child).pulsation.value();
  pulsed.own.edit<Drives>().pulsation = pulsation;
  pulsed.own.edit<Origins>().given.pulsation = phase - pulsation.frequency() * time;
  return flow_reached_at(pulsed, time);
}

// Under a gradient, a laminar flow is far faster than a turbulent one. A case shows which it is
// only if it makes its own start.
bool has_laminar_speed(const Case& parent, double time, double bulk_velocity) {
  const Case reached = flow_reached_at(parent, time);
  const double speed = bulk_velocity - mean_wall_velocity(reached)[0];
  return 3 * reached.flow.viscosity * speed * speed >
         std::abs(mean_push(reached)[0] * through_flow(reached)[0]);
}

// That brings a stored axis, whose first cell begins at `first`, to the walls' frame. Unless
// something stands in the flow, whole cells are near enough, and need no interpolation.
double shift_into_place(double first, double length, double cell, bool is_tied) {
  const double shift = -std::remainder(first, length);
  // Nodes that count from 0 put the first cell half a cell before it, and stay where they are.
  constexpr double kUnderHalf = 0.45;
  return is_tied ? shift : cell * std::trunc(shift / cell + std::copysign(kUnderHalf, shift));
}

// A grid that moves takes over the part of a cell by which the stored one has moved, so that no
// value is interpolated. Returns where the first stored cell that it takes began.
double meet_place(const Case& parent, InPlane first, const Case& child, Conversion& conversion) {
  const terms::Traits traits = terms::traits_of(parent);
  const Grid& grid = parent.grid;
  const bool keeps_cells = child.flow.frame_velocity != 0 &&
                           std::abs(child.grid.dx() / grid.dx() - 1) < kPositionRounding;
  conversion.shift =
      shift_into_place(first[0], grid.lx, grid.dx(), traits.tied_in_x && !keeps_cells);
  conversion.shift_in_z = shift_into_place(first[1], grid.lz, grid.dz(), traits.tied_in_z);
  const double begin = std::remainder(first[0], grid.lx) + conversion.shift;
  if (keeps_cells) conversion.inherited.first_x = conversion.is_reversed() ? -begin : begin;
  return begin;
}

bool inherits_pulsation(const Case& parent, const Case& child) {
  return drives_of(parent).pulsation && drives_of(child).pulsation &&
         !origins_of(child).given.pulsation;
}

bool inherits_oscillation(const Case& parent, const Case& child) {
  return sine_on_walls(parent) && sine_on_walls(child) &&
         parent.walls.oscillation.has_value() == child.walls.oscillation.has_value() &&
         !origins_of(child).given.oscillation;
}

double phase_after(double time, double period) {
  return kFullTurn * std::fmod(time, period) / period;
}

// From 0 to 2 pi. A sine of the other sign is the same half a period on.
double reduced(double phase, bool changes_sign) {
  const double rest = std::fmod(phase + (changes_sign ? std::numbers::pi : 0), kFullTurn);
  return rest < 0 ? rest + kFullTurn : rest;
}

double next_pulsation_phase(const Case& parent, double time, const Case& child,
                            const Conversion& conversion) {
  const Pulsation& before = drives_of(parent).pulsation.value();
  return reduced(phase_after(time, before.period) + pulsation_phase(parent),
                 conversion.factor * before.amplitude * drives_of(child).pulsation->amplitude < 0);
}

// That at which the child's walls move as the converted field has them, if their waves are as long.
double next_oscillation_phase(const Case& parent, double time, double begin, const Case& child,
                              const Conversion& conversion) {
  const Oscillation before = sine_on_walls(parent).value(), after = sine_on_walls(child).value();
  double phase =
      phase_after(time, before.period) + oscillation_phase(parent) - before.wavenumber * begin;
  if (conversion.factor * before.wavenumber * after.wavenumber < 0)
    phase = std::numbers::pi - phase;
  // Only a layer that is uniform belongs to the mean profile, which may be mirrored. v keeps its
  // sign.
  const double factor =
      !child.walls.oscillation
          ? 1
          : conversion.factor + (before.wavenumber == 0 ? conversion.mean_matrix[1][1] : 0);
  return reduced(phase + after.wavenumber * conversion.inherited.first_x,
                 factor * before.amplitude * after.amplitude < 0);
}

// An earlier release may have expected other speeds of the same case.
Case with_speeds_renewed(const Case& settings) {
  Case ambient = ambient_of(settings);
  expect_velocities(ambient);
  return ambient;
}

// What a pulsation adds to the bulk velocity at that phase.
double pulse_at(double phase, const Case& settings, double time) {
  if (!drives_of(settings).pulsation) return 0;
  const std::complex<double> swing = swing_of_bulk(settings, time)[0];
  return swing.real() * portable::sin(phase) + swing.imag() * portable::cos(phase);
}

// For a pulsating parent whose child pulsates otherwise, or not at all. Eddies outlive a period, so
// they go by the steady drives. Those say little if a pulsation outweighs them, so the conversion
// between the flows that are `reached` holds if it scales less.
Conversion between_pulsations(const Case& parent, double time, const Case& child,
                              const Conversion& reached) {
  const Case past = without_pulsation(parent), first = driven_as_at(child, 0);
  Conversion steady = between_histories(past, time, child, first);
  const auto change = [](const Conversion& c) {
    return std::max(std::abs(c.factor), 1 / std::abs(c.factor));
  };
  const auto has_mean = [](const Case& c) { return drive_of(c, c).strongest() != InPlane{}; };
  if (change(reached) < change(steady) || has_mean(driven_as_at(past, time)) != has_mean(first))
    return reached;
  if (!child.flow.bulk_velocity) return steady;
  const double before =
      phase_after(time, drives_of(parent).pulsation->period) + pulsation_phase(parent);
  const double after = inherits_pulsation(parent, child)
                           ? next_pulsation_phase(parent, time, child, steady)
                           : pulsation_phase(child);
  steady.uniform[0] += pulse_at(after, child, 0) -
                       (steady.factor + steady.mean_matrix[0][0]) * pulse_at(before, parent, time);
  return steady;
}

Conversion between_speeds(Case parent, double time, const Case& child,
                          const std::function<double()>& bulk_velocity) {
  if (bulk_velocity && child.flow.bulk_velocity && !parent.flow.bulk_velocity &&
      has_laminar_speed(parent, time, bulk_velocity()))
    parent.initial.kind = StartKind::laminar;
  Conversion conversion = between_histories(parent, time, child, driven_as_at(child, 0));
  if (!drives_of(parent).pulsation || share_pulsation(parent, child)) return conversion;
  if (inherits_pulsation(parent, child)) {
    const double phase = next_pulsation_phase(parent, time, child, conversion);
    conversion = between_histories(parent, time, child, flow_at_phase(child, phase, time));
  }
  return between_pulsations(parent, time, child, conversion);
}

// To the bulk velocity past the walls.
double added_by(const Conversion& conversion, const Case& child) {
  const double to_frame =
      mean_wall_velocity(child)[0] - conversion.factor * conversion.walls_before[0];
  return conversion.through[0] + (conversion.uniform[0] - to_frame);
}

double pulse_after(const Conversion& conversion, double bulk, const Case& child) {
  return pulse_in_start(bulk + added_by(conversion, child) - through_flow(child)[0], child);
}

// A ratio. It leaves out the pulsation, which may take the flow rate through 0.
double excess_over_flow_rate(const Conversion& conversion, double bulk, const Case& child) {
  return (bulk - pulse_after(conversion, bulk, child) + added_by(conversion, child)) /
         through_flow(child)[0];
}

bool same_but_for_capitals(std::string_view a, std::string_view b) {
  return std::ranges::equal(
      a, b, [](unsigned char x, unsigned char y) { return std::tolower(x) == std::tolower(y); });
}

}  // namespace

MILLRACE_JSON(StokesLayer, amplitude, phase, frequency_over_viscosity, wavenumber, drift,
              is_pulsation)
MILLRACE_JSON(Conversion, factor, to_phase_0, mean_matrix, walls_before, uniform, sliding, through,
              stokes_layers, shift, shift_in_z, stored_as, inherited)

Conversion conversion_between(const Case& parent, double time, double first_x, const Case& child,
                              double first_z, const std::function<double()>& bulk_velocity) {
  Conversion conversion;
  if (!child.initial.scale)
    conversion = between_speeds(with_speeds_renewed(parent), time, with_speeds_renewed(child),
                                bulk_velocity);
  const double begin = meet_place(parent, {first_x, first_z}, child, conversion);
  Phases& phases = conversion.inherited.phases;
  if (inherits_pulsation(parent, child))
    phases.pulsation = next_pulsation_phase(parent, time, child, conversion);
  if (inherits_oscillation(parent, child))
    phases.oscillation = next_oscillation_phase(parent, time, begin, child, conversion);
  // The speed under a gradient may be far above its estimate. A mean w that turns into u is
  // unknown.
  if (!bulk_velocity || parent.flow.bulk_velocity || !is_held_to_flow_rate(child) ||
      conversion.mean_matrix[0][1] != 0)
    return conversion;
  Case heir = child;
  inherit(conversion.inherited, heir);
  const double bulk = (conversion.factor + conversion.mean_matrix[0][0]) *
                      (bulk_velocity() - conversion.walls_before[0]);
  if (share_within_flow_rate(conversion, bulk, heir) == 1) return conversion;
  return within_flow_rate(conversion, bulk, parent.grid, heir);
}

Conversion conversion_of_foreign(const Grid& from, double first_x, double first_z,
                                 const Case& child) {
  const terms::Traits traits = terms::traits_of(child);
  const bool is_tied = traits.tied_in_x || has_wall_wave(child);
  return {.shift = shift_into_place(first_x, from.lx, from.dx(), is_tied),
          .shift_in_z = shift_into_place(first_z, from.lz, from.dz(), traits.tied_in_z)};
}

std::vector<std::string> scalar_names(const Case& settings) {
  std::vector<std::string> names;
  names.reserve(settings.scalars.size());
  for (const ScalarSettings& scalar : settings.scalars) names.push_back(scalar.name);
  return names;
}

std::optional<std::string> stored_name_of(const ScalarSettings& scalar, const Case& settings,
                                          const std::vector<std::string>& stored) {
  if (std::ranges::count(stored, scalar.name) > 0) return scalar.name;
  std::optional<std::string> found;
  for (const std::string& name : stored) {
    if (!same_but_for_capitals(name, scalar.name) ||
        std::ranges::count(settings.scalars, name, &ScalarSettings::name) > 0)
      continue;
    if (found)
      fail<BadInput>("the scalar \"{}\" could be the start's \"{}\" or its \"{}\"; name it as one",
                     scalar.name, *found, name);
    found = name;
  }
  return found;
}

bool has_wall_wave(const Case& settings) {
  const auto wave = sine_on_walls(settings);
  return wave && wave->wavenumber != 0 && wave->amplitude != 0;
}

bool phase_depends_on_time(const Case& parent, const Case& child) {
  return inherits_oscillation(parent, child) || inherits_pulsation(parent, child);
}

bool factor_depends_on_time(const Case& parent, const Case& child) {
  const bool changes =
      has_changing_drive(share_pulsation(parent, child) ? without_pulsation(parent) : parent);
  if (changes && !child.initial.scale) return true;
  const bool goes_by_convection = !child.initial.scale &&
                                  drive_of(parent, child).strongest() == InPlane{} &&
                                  drive_of(child, parent).strongest() == InPlane{};
  return goes_by_convection &&
         std::ranges::any_of(parent.scalars, [&](const ScalarSettings& scalar) {
           const auto feeds_unevenly = [&](const terms::MappedForce& force) {
             return force.scalar == scalar.name && force.factor.varies();
           };
           return scalar.buoyancy != 0 &&
                  (scalar.has_unsteady_walls() ||
                   std::ranges::any_of(terms::Forces::of(parent), feeds_unevenly));
         });
}

bool is_held_to_flow_rate(const Case& child) {
  return child.flow.bulk_velocity && !child.initial.scale &&
         norm(sliding_velocity(child)) < std::abs(through_flow(child)[0]);
}

double share_within_flow_rate(const Conversion& conversion, double bulk, const Case& child) {
  const double share = (through_flow(child)[0] + pulse_after(conversion, bulk, child) -
                        added_by(conversion, child)) /
                       bulk;
  return excess_over_flow_rate(conversion, bulk, child) > kMostExcess && share > 0 && share < 1
             ? share
             : 1;
}

Conversion within_flow_rate(Conversion conversion, double bulk, const Grid& from,
                            const Case& child) {
  const double share = share_within_flow_rate(conversion, bulk, child);
  const double wanted = through_flow(child)[0],
               steady = bulk - pulse_after(conversion, bulk, child);
  // No scaling helps a flow that runs the other way, so the parabola makes up the difference.
  if (steady * wanted < 0 && excess_over_flow_rate(conversion, bulk, child) < 1 / kMostExcess)
    conversion.through[0] += wanted - steady - added_by(conversion, child);
  if (share == 1) return conversion;
  const bool has_two_walls = from.y_faces.back() > 0;
  for (const int n : {0, 1}) {
    if (has_two_walls)
      conversion.sliding[n] =
          share * conversion.sliding[n] + (1 - share) * sliding_velocity(child)[n];
    conversion.uniform[n] += (1 - share) * conversion.factor * conversion.walls_before[n];
    for (double& entry : conversion.mean_matrix[n]) entry *= share;
  }
  conversion.factor *= share;
  return conversion;
}

void require_stated_turn(const Conversion& conversion, const Case& child) {
  if (!conversion.is_reversed() || child.initial.turn_round) return;
  // A flow rate leaves a field no time to slow down.
  fail<BadInput>(
      "this case drives the flow the other way. Set initial.turn_round = true to begin with the "
      "field turned half round and multiplied by {:.4g}{}",
      -conversion.factor,
      child.flow.bulk_velocity ? ""
                               : ", or initial.scale = 1 to take it as it is, so that the new "
                                 "drive slows and reverses it");
}

}  // namespace millrace::inline cases
