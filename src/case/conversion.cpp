#include "case/conversion.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/error.hpp"
#include "base/json.hpp"
#include "base/portable_math.hpp"
#include "case/drives.hpp"
#include "case/pulsed_bulk.hpp"
#include "case/reached_flow.hpp"
#include "case/scales.hpp"
#include "case/timetables.hpp"
#include "grid/resampling.hpp"
#include "grid/start_grid.hpp"

namespace millrace::inline cases {
namespace {

constexpr double kFullTurn = 2 * std::numbers::pi;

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
  const double wanted = norm(drive_of(child, parent).strongest());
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
  const Drive before = drive_of(parent, child), after = drive_of(child, parent);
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

// A child that keeps its parent's drive takes over the flow's lag behind it too. For any other,
// the parent counts as far as it has come. A pulsation that they share is left to meet_pulsation.
Conversion between_histories(const Case& parent, double time, const Case& child) {
  const Case past = share_pulsation(parent, child) ? without_pulsation(parent) : parent;
  const Case first = driven_as_at(child, 0);
  if (drives_of(past).pulsation) return between_drives(flow_reached_at(past, time), 0, time, first);
  const Case begun = driven_as_at(past, 0), now = driven_as_at(past, time);
  if (repeats_history(past, now, child) && are_driven_alike(begun, first))
    return between_drives(begun, 0, time, first);
  if (are_driven_alike(now, first)) return between_drives(now, 0, time, first);
  // A drive that opposes the child's is still braking the flow that the child wants.
  constexpr double kShareIfOpposed = 1.0 / 3;
  const InPlane aim = drive_of(now, first).strongest();
  const double share = dot(aim, drive_of(first, now).strongest()) < 0 ? kShareIfOpposed : 1;
  return between_drives(flow_reached_at(past, time), share * norm(aim), time, first);
}

// The child's wave has the phase -k x, where the stored cells have `phase` - `wavenumber` x.
// Of the shifts that do so, this is the nearest to `wanted`.
double shift_onto_wave(double phase, double wavenumber, double wanted) {
  return wanted + std::remainder(phase - wavenumber * wanted, kFullTurn) / wavenumber;
}

// Both are laid on the field once it is turned and multiplied, and before its initial.scale.
void exchange_layers(StokesLayer before, StokesLayer after, const Case& child,
                     Conversion& conversion) {
  const double scale = child.initial.scale.value_or(1);
  before.amplitude *= -conversion.factor;
  if (conversion.is_reversed()) before.wavenumber = -before.wavenumber;
  after.amplitude /= scale;
  after.drift *= scale * conversion.factor;
  conversion.stokes_layers.insert(conversion.stokes_layers.end(), {before, after});
}

// That brings a stored axis, whose first cell begins at `first`, to the walls' frame. Unless
// something stands in the flow, whole cells are near enough, and need no interpolation.
double shift_into_place(double first, double length, double cell, bool is_tied) {
  const double shift = -std::remainder(first, length);
  // Nodes that count from 0 put the first cell half a cell before it, and stay where they are.
  constexpr double kUnderHalf = 0.45;
  return is_tied ? shift : cell * std::trunc(shift / cell + std::copysign(kUnderHalf, shift));
}

bool walls_oscillate_alike(const Case& parent, const Case& child) {
  const auto &before = parent.walls.oscillation, &after = child.walls.oscillation;
  return (has_wall_wave(parent) && has_wall_wave(child)) ||
         (before && after && before->wavenumber == 0 && after->wavenumber == 0);
}

// Whether the parent's wave is as long as the child's, once its box is stretched to fill that.
bool share_wavelength(const Case& parent, const Case& child) {
  if (!has_wall_wave(parent) || !has_wall_wave(child)) return false;
  const auto waves = [](const Case& settings) {
    return std::round(std::abs(settings.walls.oscillation->wavenumber) * settings.grid.lx /
                      kFullTurn);
  };
  return waves(parent) * copies_along_x(parent.grid, child.grid) == waves(child);
}

// A field lies where its coordinates say, and its Stokes layer is exchanged for the child's at time
// 0. That is an estimate, so if nothing holds the field in place, it is moved onto a wave instead.
void meet_place_and_walls(const Case& parent, double time, InPlane first, bool keeps_place,
                          const Case& child, Conversion& conversion) {
  const terms::Traits traits = terms::traits_of(parent);
  const Grid& grid = parent.grid;
  conversion.shift = shift_into_place(first[0], grid.lx, grid.dx(), traits.tied_in_x);
  conversion.shift_in_z = shift_into_place(first[1], grid.lz, grid.dz(), traits.tied_in_z);
  if (!walls_oscillate_alike(parent, child)) return;
  StokesLayer before = layer_of_walls(parent, time);
  const StokesLayer after = layer_of_walls(child, 0);
  if (traits.tied_in_x) return exchange_layers(before, after, child, conversion);
  if (!keeps_place && share_wavelength(parent, child)) {
    // A sine that runs the other way, or has the other sign, is the same half a wave further on.
    const bool opposed =
        (before.amplitude * before.wavenumber > 0) != (after.amplitude * after.wavenumber > 0);
    conversion.shift = shift_onto_wave(
        before.phase - before.wavenumber * first[0] + (opposed ? std::numbers::pi : 0),
        before.wavenumber, conversion.shift);
    const double factor = conversion.factor * child.initial.scale.value_or(1);
    if (std::abs(factor * before.amplitude) == std::abs(after.amplitude) &&
        before.frequency_over_viscosity == after.frequency_over_viscosity &&
        !(std::abs(factor * after.drift / before.drift - 1) > kPositionRounding))
      return;
  }
  before.phase -= before.wavenumber * (first[0] + conversion.shift);
  exchange_layers(before, after, child, conversion);
}

// Near the inertial period, friction and the flow's age decide its swing under a gradient. That is
// known only once viscosity alone has had the time to settle it.
bool resonates_unsettled(const Case& settings, double time, double age) {
  constexpr double kNear = 2;
  const FlowSettings flow = driven_as_at(settings, time).flow;
  const double ratio = std::abs(2 * flow.rotation[1]) / drives_of(settings).pulsation->frequency();
  return !flow.bulk_velocity && ratio > 1 / kNear && ratio < kNear && flow.viscosity * age < 1;
}

// It must undo only the pulsation, and no gust or spin-up.
bool can_take(const WayBack& way_back, const Case& parent, double time, const Case& child) {
  if (!share_pulsation(parent, child) || way_back.changes.empty() ||
      drive_changes_within(parent, way_back.time, std::max(time, way_back.time)))
    return false;
  InPlane bulk{};
  for (Index j = 0; j < parent.grid.ny(); ++j)
    for (const int n : {0, 1})
      bulk[n] += way_back.changes.at(j)[n] * parent.grid.dy(j) / height_of(parent.grid);
  // The gradient changes the swing, friction does by at most as much, and rotation turns it.
  const double rate = 2 * std::abs(drives_of(parent).pulsation->amplitude) +
                      std::abs(parent.flow.rotation[1]) * range_of_swing(parent, time);
  return norm(bulk) <= rate * std::abs(time - way_back.time);
}

// `time` is that of the planes' means.
void meet_pulsation(const Case& parent, double time, const Case& child, Conversion& conversion) {
  if (!share_pulsation(parent, child)) return;
  Case heir = child;  // which begins as laminar as its parent is
  if (stays_laminar(parent)) heir.initial.kind = StartKind::laminar;
  StokesLayer before = layer_of_pulsation(parent, time), after = layer_of_pulsation(heir, 0);
  if (!can_estimate_pulsation(parent, time, child)) {
    if (!conversion.to_phase_0.empty()) return;
    before.amplitude = after.amplitude = 0;  // which records that the phase is not met
    return exchange_layers(before, after, child, conversion);
  }
  exchange_layers(before, after, child, conversion);
  const double phase = kFullTurn * std::fmod(time / drives_of(parent).pulsation->period, 1);
  const std::complex<double> across = swing_of_bulk(parent, time)[1];
  const double stored = across.real() * portable::sin(phase) + across.imag() * portable::cos(phase);
  conversion.through[1] += swing_of_bulk(heir, 0)[1].imag() / child.initial.scale.value_or(1) -
                           (conversion.factor + conversion.mean_matrix[1][1]) * stored;
}

bool same_but_for_capitals(std::string_view a, std::string_view b) {
  return std::ranges::equal(
      a, b, [](unsigned char x, unsigned char y) { return std::tolower(x) == std::tolower(y); });
}

}  // namespace

MILLRACE_JSON(StokesLayer, amplitude, phase, frequency_over_viscosity, wavenumber, drift,
              is_pulsation)
MILLRACE_JSON(WayBack, time, changes)
MILLRACE_JSON(Conversion, factor, to_phase_0, mean_matrix, walls_before, uniform, sliding, through,
              stokes_layers, shift, shift_in_z, stored_as)

Conversion conversion_between(const Case& parent, double time, double first_x, const Case& child,
                              double first_z, const WayBack& way_back, bool keeps_place) {
  const bool goes_back = can_take(way_back, parent, time, child);
  const double time_of_means = goes_back ? way_back.time : time;
  Conversion conversion =
      child.initial.scale ? Conversion{} : between_histories(parent, time_of_means, child);
  if (goes_back) conversion.to_phase_0 = way_back.changes;
  meet_place_and_walls(parent, has_wall_wave(parent) ? time : time_of_means, {first_x, first_z},
                       keeps_place, child, conversion);
  meet_pulsation(parent, time_of_means, child, conversion);
  return conversion;
}

Conversion conversion_of_foreign(const Grid& from, double first_x, double first_z,
                                 const Case& child) {
  const terms::Traits traits = terms::traits_of(child);
  Conversion conversion{
      .shift = shift_into_place(first_x, from.lx, from.dx(), traits.tied_in_x),
      .shift_in_z = shift_into_place(first_z, from.lz, from.dz(), traits.tied_in_z)};
  if (!traits.tied_in_x && has_wall_wave(child)) {
    const double wavenumber = child.walls.oscillation->wavenumber;
    conversion.shift = shift_onto_wave(-wavenumber * first_x, wavenumber, conversion.shift);
  }
  return conversion;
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
  const auto& wave = settings.walls.oscillation;
  return wave && wave->wavenumber != 0 && wave->amplitude != 0;
}

bool phase_depends_on_time(const Case& parent, const Case& child) {
  return walls_oscillate_alike(parent, child) || share_pulsation(parent, child);
}

bool can_estimate_pulsation(const Case& parent, double time, const Case& child) {
  return !resonates_unsettled(parent, time, time) && !resonates_unsettled(child, 0, time);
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

Conversion within_flow_rate(Conversion conversion, double bulk, const Grid& from,
                            const Case& child) {
  constexpr double kMostExcess = 1.25;  // more than a turbulent flow misses its expected speed by
  for (const StokesLayer& layer : conversion.stokes_layers)
    if (layer.is_pulsation) bulk += layer.amplitude * portable::sin(layer.phase);
  const double wanted = through_flow(child)[0];
  const double excess = (bulk + conversion.through[0]) / wanted;
  const double share = (wanted - conversion.through[0]) / bulk;
  // No scaling helps a flow that runs the other way, so the parabola makes up the difference.
  if (bulk * wanted < 0 && excess < 1 / kMostExcess) conversion.through[0] = wanted - bulk;
  if (!(excess > kMostExcess && share > 0 && share < 1)) return conversion;
  const bool has_two_walls = from.y_faces.back() > 0;
  for (const int n : {0, 1}) {
    if (has_two_walls)
      conversion.sliding[n] =
          share * conversion.sliding[n] + (1 - share) * sliding_velocity(child)[n];
    conversion.uniform[n] += (1 - share) * conversion.factor * conversion.walls_before[n];
    for (double& entry : conversion.mean_matrix[n]) entry *= share;
  }
  conversion.factor *= share;
  for (std::size_t n = 0; n < conversion.stokes_layers.size(); n += 2)
    conversion.stokes_layers[n].amplitude *= share;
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
