// What drives a flow at any time. The members of Case hold each drive's value at time 0, without
// the pulsation.
#pragma once

#include <numbers>
#include <optional>

#include "case/case.hpp"
#include "case/terms/traits.hpp"

namespace millrace::inline cases {

// amplitude sin(2 pi t / period + phase), on top of the bulk velocity or the pressure gradient.
// case/phases.hpp has the phase.
struct Pulsation {
  double amplitude = 0;
  double period = 1;

  double frequency() const { return 2 * std::numbers::pi / period; }
  bool operator==(const Pulsation&) const = default;
};

MILLRACE_HAS_JSON(Pulsation);

using VelocityInTime = std::array<Polyline, 2>;  // u, then w

// Case::own holds it. A drive that is steady has nothing here.
struct Drives {
  // The bulk velocity if that is imposed, and else the pressure gradient, a wind's included.
  std::optional<Polyline> along_x;
  std::optional<Pulsation> pulsation;
  std::optional<VelocityInTime> wind;
  std::array<std::optional<VelocityInTime>, 2> walls;  // the lower, then the upper
  // The greatest usual_speed and friction velocity that are expected at any time. Both are 0 if
  // every drive is steady.
  double greatest_speed = 0;
  double greatest_friction = 0;
  // Of the Extreme that has that speed.
  double strongest_time = 0;
  std::optional<double> strongest_flow_rate;
  bool operator==(const Drives&) const = default;

  // As for a term, in case/terms/term.hpp. It acts if any drive changes.
  static bool acts(const Case& settings);
  static terms::Traits traits(const Case& settings);
  static terms::Limits limits(const Case& settings);
};

inline const Drives& drives_of(const Case& settings) { return settings.own.of<Drives>(); }

// None of these allocates.
double bulk_velocity_at(const Case& settings, double time);              // only where it is imposed
double pressure_gradient_at(const Case& settings, double time);          // 0 under a flow rate
double strongest_gradient(const Case& settings);                         // its size, over all times
InPlane wind_at(const Case& settings, double time, StepSpan step = {});  // 0 if there is none
InPlane wall_velocity_at(const Case& settings, std::size_t side, double time, StepSpan step = {});
// That, less its value at time 0.
InPlane wall_shift_at(const Case& settings, std::size_t side, double time);
// What a pulsation adds to an imposed bulk velocity at time 0; else 0.
double first_pulse_of_bulk(const Case& settings);
double greatest_friction_velocity(const Case& settings);  // that is expected

// Whether it pulsates, or any timetable that moves the fluid varies.
bool has_changing_drive(const Case& settings);
// Whether any timetable, those of the scalars included, changes between two times.
bool drive_changes_within(const Case& settings, double from, double to);
bool walls_change_within(const Case& settings, double from, double to);

// The *added force* is the part of -dp/dx that a changing drive is known to need: a gradient's
// change since time 0, or a bulk velocity's rate of change. This is its mean between two times.
double mean_added_force(const Case& settings, double from, double to);
// For a stage whose input stands at the part `node` of a step. It lies on a straight line through
// the step's mean, so any scheme of second order gives the exact impulse, even across a jump.
double added_force(const Case& settings, double time, double dt, double node);

// These give a case whose time 0 stands for another time, with its expected speeds renewed. Ask
// them whatever case/scales.hpp answers for time 0, but nothing on which a job's saved sums depend.
//
// With every timetable cut down to the span, and level outside it.
Case held_within(const Case& settings, double from, double to);
// With each held at its value at `time`, and without the pulsation.
Case steady_at(const Case& settings, double time);
// Likewise, but the timetables that only feed scalars stay as they are.
Case driven_as_at(const Case& settings, double time);

}  // namespace millrace::inline cases
