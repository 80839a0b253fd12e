// What drives a flow at any time. The members of Case hold each drive's value at time 0.
#pragma once

#include <optional>

#include "case/case.hpp"
#include "case/terms/traits.hpp"

namespace millrace::inline cases {

// amplitude sin(2 pi t / period), on top of the bulk velocity or the pressure gradient.
struct Pulsation {
  double amplitude = 0;
  double period = 1;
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
  bool operator==(const Drives&) const = default;

  // As for a term, in case/terms/term.hpp. It acts if any drive changes.
  static bool acts(const Case& settings);
  static terms::Traits traits(const Case& settings);
  static terms::Limits limits(const Case& settings);

  void for_each_line(const auto& visit) const {
    if (along_x) visit(*along_x);
    for (const auto* velocity : {&wind, &walls.front(), &walls.back()})
      if (*velocity)
        for (const Polyline& line : **velocity) visit(line);
  }
};

inline const Drives& drives_of(const Case& settings) { return settings.own.of<Drives>(); }

// None of these allocates.
double bulk_velocity_at(const Case& settings, double time);      // only where it is imposed
double pressure_gradient_at(const Case& settings, double time);  // 0 under a flow rate
double strongest_gradient(const Case& settings);                 // its size, over all times
InPlane wind_at(const Case& settings, double time);              // 0 if there is none
InPlane wall_velocity_at(const Case& settings, std::size_t side, double time);
// That, less its value at time 0.
InPlane wall_shift_at(const Case& settings, std::size_t side, double time);
double greatest_friction_velocity(const Case& settings);  // that is expected

// Whether any pairs of time and value make a drive, a wall's velocity or a force change between two
// times.
bool drive_changes_within(const Case& settings, double from, double to);
bool walls_change_within(const Case& settings, double from, double to);

// The *added force* is the part of -dp/dx that a changing drive is known to need: a gradient's
// change since time 0, or a bulk velocity's rate of change. This is its mean between two times.
double mean_added_force(const Case& settings, double from, double to);
// For a stage whose input stands at the part `node` of a step. It lies on a straight line through
// the step's mean, so any scheme of second order gives the exact impulse, even across a jump.
double added_force(const Case& settings, double time, double dt, double node);

// The case with every drive held at its value at `time`, and without the pulsation.
Case steady_at(Case settings, double time);

// Steady cases that stand for the extremes through which a changing one is expected to pass.
std::vector<Case> extremes_of(const Case& settings);

}  // namespace millrace::inline cases
