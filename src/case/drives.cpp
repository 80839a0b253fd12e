#include "case/drives.hpp"

#include <algorithm>

#include "base/json.hpp"
#include "base/portable_math.hpp"
#include "case/extremes.hpp"
#include "case/phases.hpp"
#include "case/scales.hpp"
#include "case/timetables.hpp"

namespace millrace::inline cases {
namespace {

double first_drive(const FlowSettings& flow) {
  return flow.bulk_velocity.value_or(flow.pressure_gradient.value_or(0));
}

double drive_at(const Case& settings, double time) {
  const Drives& drives = drives_of(settings);
  double drive = drives.along_x ? drives.along_x->at(time) : first_drive(settings.flow);
  if (const auto& pulsation = drives.pulsation)
    drive += pulsation->amplitude *
             portable::sin(pulsation->frequency() * time + pulsation_phase(settings));
  return drive;
}

InPlane velocity_at(const std::optional<VelocityInTime>& lines, InPlane steady, double time,
                    StepSpan step) {
  return lines ? InPlane{(*lines)[0].in_step(time, step), (*lines)[1].in_step(time, step)} : steady;
}

bool changes_within(const std::optional<VelocityInTime>& lines, double from, double to) {
  return lines && ((*lines)[0].within(from, to).varies() || (*lines)[1].within(from, to).varies());
}

// Gives the members of a case whose timetables were edited their values at time 0, and drops the
// drives' tables that have become level.
void renew_first_values(Case& held) {
  Drives& drives = held.own.edit<Drives>();
  FlowSettings& flow = held.flow;
  if (drives.along_x)
    (flow.bulk_velocity ? flow.bulk_velocity : flow.pressure_gradient) = drives.along_x->at(0);
  if (drives.wind) flow.geostrophic_wind = wind_at(held, 0);
  held.walls.bottom_velocity = wall_velocity_at(held, 0, 0);
  held.walls.top_velocity = wall_velocity_at(held, 1, 0);
  const auto unless_level = [](const std::optional<VelocityInTime>& lines) {
    return changes_within(lines, 0, INFINITY) ? lines : std::nullopt;
  };
  drives = {.along_x = drives.along_x && drives.along_x->varies() ? drives.along_x : std::nullopt,
            .pulsation = drives.pulsation,
            .wind = unless_level(drives.wind),
            .walls = {unless_level(drives.walls[0]), unless_level(drives.walls[1])}};
  expect_velocities(held);
}

}  // namespace

MILLRACE_JSON(Pulsation, amplitude, period)

bool Drives::acts(const Case& settings) {
  const Drives& drives = drives_of(settings);
  return drives.along_x || drives.pulsation || drives.wind || drives.walls[0] || drives.walls[1];
}

terms::Traits Drives::traits(const Case& settings) {
  const auto& [bottom, top] = drives_of(settings).walls;
  const bool together = settings.walls.open || bottom == top;
  return terms::Traits::of_uniform(
      {.mirrors = together,
       .no_cross_flow = !(bottom && (*bottom)[1].varies()) && !(top && (*top)[1].varies()),
       .stress_along_x = together && !(bottom && (*bottom)[1].varies()),
       .smooth = true});
}

terms::Limits Drives::limits(const Case& settings) {
  const auto& pulsation = drives_of(settings).pulsation;
  return {.drive_frequency = pulsation ? pulsation->frequency() : 0};
}

double bulk_velocity_at(const Case& settings, double time) { return drive_at(settings, time); }

double first_pulse_of_bulk(const Case& settings) {
  const auto& steady = settings.flow.bulk_velocity;
  return steady ? drive_at(settings, 0) - *steady : 0;
}

double pressure_gradient_at(const Case& settings, double time) {
  return settings.flow.bulk_velocity ? 0 : drive_at(settings, time);
}

double strongest_gradient(const Case& settings) {
  if (settings.flow.bulk_velocity) return 0;
  const Drives& drives = drives_of(settings);
  const auto& line = drives.along_x;
  return (line ? std::max(line->greatest(), -line->least())
               : std::abs(first_drive(settings.flow))) +
         std::abs(drives.pulsation.value_or(Pulsation{}).amplitude);
}

InPlane wind_at(const Case& settings, double time, StepSpan step) {
  return velocity_at(drives_of(settings).wind, settings.flow.geostrophic_wind.value_or(InPlane{}),
                     time, step);
}

InPlane wall_velocity_at(const Case& settings, std::size_t side, double time, StepSpan step) {
  return velocity_at(drives_of(settings).walls.at(side),
                     side == 0 ? settings.walls.bottom_velocity : settings.walls.top_velocity, time,
                     step);
}

InPlane wall_shift_at(const Case& settings, std::size_t side, double time) {
  return less(wall_velocity_at(settings, side, time), wall_velocity_at(settings, side, 0));
}

double greatest_friction_velocity(const Case& settings) {
  return std::max(settings.flow.expected_friction_velocity, drives_of(settings).greatest_friction);
}

bool has_changing_drive(const Case& settings) {
  return Drives::acts(settings) || terms::Forces::push_changes(settings);
}

bool drive_changes_within(const Case& settings, double from, double to) {
  bool changes = false;
  for_each_table(settings, [&](auto /*key*/, const Polyline& table) {
    changes |= table.varies() && table.within(from, to).varies();
  });
  return changes;
}

bool walls_change_within(const Case& settings, double from, double to) {
  const auto& [bottom, top] = drives_of(settings).walls;
  return changes_within(bottom, from, to) || changes_within(top, from, to);
}

double mean_added_force(const Case& settings, double from, double to) {
  const Drives& drives = drives_of(settings);
  if (!(to > from)) return 0;
  if (settings.flow.bulk_velocity)
    return (drive_at(settings, to) - drive_at(settings, from)) / (to - from);
  double force = drives.along_x ? drives.along_x->mean(from, to) - first_drive(settings.flow) : 0;
  if (const auto& pulsation = drives.pulsation) {
    const double frequency = pulsation->frequency(), half = frequency * (to - from) / 2;
    const double middle = frequency * from + half + pulsation_phase(settings);
    force += pulsation->amplitude * portable::sin(middle) * portable::sin(half) / half;
  }
  return force;
}

double added_force(const Case& settings, double time, double dt, double node) {
  const double early = mean_added_force(settings, time, time + dt / 2);
  const double late = mean_added_force(settings, time + dt / 2, time + dt);
  return (early + late) / 2 + (late - early) * (2 * node - 1);
}

Case held_within(const Case& settings, double from, double to) {
  Case held = settings;
  if (!drive_changes_within(settings, 0, INFINITY)) return held;
  for_each_table(held, [&](auto /*key*/, Polyline& table) { table = table.within(from, to); });
  renew_first_values(held);
  expect_extremes(extremes_of(held), held);
  return held;
}

Case steady_at(const Case& settings, double time) {
  Case held = driven_as_at(settings, time);
  for_each_table(held, [&](auto /*key*/, Polyline& table) { table = table.at(time); });
  return held;
}

Case driven_as_at(const Case& settings, double time) {
  Case held = settings;
  if (!has_changing_drive(settings)) return held;
  held.own.edit<Drives>().pulsation.reset();
  for_each_driving_table(held, [&](auto /*key*/, Polyline& table) { table = table.at(time); });
  renew_first_values(held);
  return held;
}

}  // namespace millrace::inline cases
