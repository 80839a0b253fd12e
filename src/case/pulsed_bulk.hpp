// How the bulk velocity is expected to swing under a pulsation.
#pragma once

#include <complex>

#include "case/case.hpp"

namespace millrace::inline cases {

// Whether it is a laminar start with nothing to disturb it.
bool stays_laminar(const Case& settings);

// How much of a stored start's `excess` over the steady flow rate is owed to the pulsation. If the
// case gives the phase, the field may be from any other.
double pulse_in_start(double excess, const Case& settings);

// For u and w, under the steady drive of `time`. Each swings as the imaginary part of its entry
// times exp(i phase).
std::array<std::complex<double>, 2> swing_of_bulk(const Case& settings, double time);

// The most that u and w together then differ between two phases.
double range_of_swing(const Case& settings, double time);

// The pulsation's frequency over the viscosity. It is finite.
double pulse_over_viscosity(const Case& settings);

}  // namespace millrace::inline cases
