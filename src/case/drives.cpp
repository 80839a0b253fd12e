#include "case/drives.hpp"

#include <algorithm>
#include <numbers>

#include "base/json.hpp"
#include "base/portable_math.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"

namespace millrace::inline cases {
namespace {

double frequency_of(const Pulsation& pulsation) { return 2 * std::numbers::pi / pulsation.period; }

double first_drive(const FlowSettings& flow) {
  return flow.bulk_velocity.value_or(flow.pressure_gradient.value_or(0));
}

double drive_at(const Case& settings, double time) {
  const Drives& drives = drives_of(settings);
  double drive = drives.along_x ? drives.along_x->at(time) : first_drive(settings.flow);
  if (const auto& pulsation = drives.pulsation)
    drive += pulsation->amplitude * portable::sin(frequency_of(*pulsation) * time);
  return drive;
}

InPlane velocity_at(const std::optional<VelocityInTime>& lines, InPlane steady, double time) {
  return lines ? InPlane{(*lines)[0].at(time), (*lines)[1].at(time)} : steady;
}

bool changes_within(const Drives& drives, double from, double to) {
  bool changes = false;
  drives.for_each_line([&](const Polyline& line) { changes |= line.within(from, to).varies(); });
  return changes;
}

// Rising, from 0.
std::vector<double> corner_times(const Drives& drives) {
  std::vector<double> times{0};
  drives.for_each_line([&](const Polyline& line) {
    for (const auto [time, value] : line.points()) times.push_back(time);
  });
  std::ranges::sort(times);
  times.erase(std::unique(times.begin(), times.end()), times.end());
  return times;
}

// Gives `held` the drives that `settings` has at `time`.
void hold_drives(const Case& settings, double time, Case& held) {
  const Drives& drives = drives_of(settings);
  FlowSettings& flow = held.flow;
  if (drives.along_x)
    (flow.bulk_velocity ? flow.bulk_velocity : flow.pressure_gradient) = drives.along_x->at(time);
  if (drives.wind) flow.geostrophic_wind = wind_at(settings, time);
  held.walls.bottom_velocity = wall_velocity_at(settings, 0, time);
  held.walls.top_velocity = wall_velocity_at(settings, 1, time);
  expect_velocities(held);
}

Case at_flow_rate(Case steady, double bulk) {
  steady.flow.pressure_gradient.reset();
  steady.flow.bulk_velocity = bulk;
  expect_velocities(steady);
  return steady;
}

// The bulk velocity moves towards that of the steady case, by no more than the impulse.
double bulk_after(double bulk, const Case& steady, double impulse) {
  return bulk + std::clamp(steady.flow.expected_bulk_velocity - bulk, -impulse, impulse);
}

// `sign` is 1 for the crest of the pulsation, and -1 for its trough.
Case pulsed(Case steady, double bulk, const Pulsation& pulsation, double sign) {
  const double swing = sign * pulsation.amplitude;
  if (!steady.flow.pressure_gradient) return at_flow_rate(std::move(steady), bulk + swing);
  *steady.flow.pressure_gradient += swing;
  expect_velocities(steady);
  return at_flow_rate(steady, bulk_after(bulk, steady, std::abs(swing) / frequency_of(pulsation)));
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
  return {.mirrors = together,
          .no_cross_flow = !(bottom && (*bottom)[1].varies()) && !(top && (*top)[1].varies()),
          .stress_along_x = together && !(bottom && (*bottom)[1].varies()),
          .smooth = true};
}

terms::Limits Drives::limits(const Case& settings) {
  const auto& pulsation = drives_of(settings).pulsation;
  return {.drive_frequency = pulsation ? frequency_of(*pulsation) : 0};
}

double bulk_velocity_at(const Case& settings, double time) { return drive_at(settings, time); }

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

InPlane wind_at(const Case& settings, double time) {
  return velocity_at(drives_of(settings).wind, settings.flow.geostrophic_wind.value_or(InPlane{}),
                     time);
}

InPlane wall_velocity_at(const Case& settings, std::size_t side, double time) {
  return velocity_at(drives_of(settings).walls.at(side),
                     side == 0 ? settings.walls.bottom_velocity : settings.walls.top_velocity,
                     time);
}

InPlane wall_shift_at(const Case& settings, std::size_t side, double time) {
  return less(wall_velocity_at(settings, side, time), wall_velocity_at(settings, side, 0));
}

double greatest_friction_velocity(const Case& settings) {
  return std::max(settings.flow.expected_friction_velocity, drives_of(settings).greatest_friction);
}

bool drive_changes_within(const Case& settings, double from, double to) {
  return changes_within(drives_of(settings), from, to) ||
         std::ranges::any_of(terms::Forces::of(settings), [&](const terms::MappedForce& force) {
           return force.factor.within(from, to).varies();
         });
}

bool walls_change_within(const Case& settings, double from, double to) {
  return changes_within({.walls = drives_of(settings).walls}, from, to);
}

double mean_added_force(const Case& settings, double from, double to) {
  const Drives& drives = drives_of(settings);
  if (!(to > from)) return 0;
  if (settings.flow.bulk_velocity)
    return (drive_at(settings, to) - drive_at(settings, from)) / (to - from);
  double force = drives.along_x ? drives.along_x->mean(from, to) - first_drive(settings.flow) : 0;
  if (const auto& pulsation = drives.pulsation) {
    const double frequency = frequency_of(*pulsation), half = frequency * (to - from) / 2;
    force +=
        pulsation->amplitude * portable::sin(frequency * from + half) * portable::sin(half) / half;
  }
  return force;
}

double added_force(const Case& settings, double time, double dt, double node) {
  const double early = mean_added_force(settings, time, time + dt / 2);
  const double late = mean_added_force(settings, time + dt / 2, time + dt);
  return (early + late) / 2 + (late - early) * (2 * node - 1);
}

Case steady_at(Case settings, double time) {
  if (!Drives::acts(settings)) return settings;
  Case held = settings;
  held.own.edit<Drives>() = {};
  hold_drives(settings, time, held);
  return held;
}

// A flow lags a gradient, so a short gust leaves it far slower than a lasting one would.
std::vector<Case> extremes_of(const Case& settings) {
  const Drives& drives = drives_of(settings);
  const bool lags = drives.along_x && !settings.flow.bulk_velocity && !drives.wind;
  Case steady = steady_at(settings, 0);
  std::vector<double> times = corner_times(drives);
  if (lags) times.push_back(INFINITY);
  std::vector<Case> extremes;
  double bulk = steady.flow.expected_bulk_velocity, before = 0;
  for (const double time : times) {
    const double force_before = std::abs(first_drive(steady.flow));
    hold_drives(settings, time, steady);
    if (lags && time > 0 && std::isfinite(time)) {
      const double friction = at_flow_rate(steady, bulk).flow.expected_friction_velocity;
      const double force = (force_before + std::abs(first_drive(steady.flow))) / 2;
      bulk = bulk_after(bulk, steady, std::abs(force - friction * friction) * (time - before));
      extremes.push_back(at_flow_rate(steady, bulk));
    } else {
      bulk = steady.flow.expected_bulk_velocity;
      extremes.push_back(steady);
    }
    before = time;
    for (const double sign : {-1, 1})
      if (drives.pulsation) extremes.push_back(pulsed(steady, bulk, *drives.pulsation, sign));
  }
  return extremes;
}

}  // namespace millrace::inline cases
