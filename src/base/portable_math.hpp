// Elementary functions whose bits do not depend on the processor.
//
// The C library picks its double-precision code by processor, and the choices round differently.
// These go through software quadruple precision instead. A call takes about a microsecond, so they
// suit tables and not sweeps. +, -, *, / and std::sqrt are exactly rounded, and safe anywhere.
#pragma once

#include "base/numbers.hpp"

namespace millrace::inline base::portable {

double sin(double x);
double cos(double x);
double tanh(double x);
double exp(double x);
double log(double x);
double pow(double x, double y);

// sin and cos of pi * numerator / denominator, without first rounding the angle.
double sin_pi(Index numerator, Index denominator);
double cos_pi(Index numerator, Index denominator);

}  // namespace millrace::inline base::portable
