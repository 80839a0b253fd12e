// What solid ground asks of the step, so that the flow through it stays far below the friction
// velocity. Each rate is one over the longest such step.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// A flow that is at rest, or turning round, counts with this part of its greatest friction
// velocity.
inline constexpr double kLeastFriction = 0.1;

// An acceleration in whose units the seepage's fourth power lies well within a float's range.
double seepage_unit(const Case& settings);
// `seepage` is the typical velocity at which a solid point is held, over the step and that unit.
double rate_for_seepage(const Case& settings, double seepage, double friction_velocity);

// The pressure is extrapolated, so a step misses a sudden change of the force that drives the flow,
// and its projection lets that much into the ground. Steps therefore shrink gradually towards each
// such change, and grow again after it, as they do after the start. It is 0 if the ground does not
// stand in the flow's way.
double rate_for_jolts(const Case& settings, double time, double friction_velocity);

// A row's drive and drag hold the velocity's rounding over the step. So this gives a refusal if, in
// mixed precision, the flow rate changes so fast that its steps would show mostly that.
std::optional<std::string> jolt_lost_in_rounding(const Case& settings);

}  // namespace millrace::inline cases
