// How fast the walls and sources drive convection while they change.
#pragma once

#include "case/case.hpp"

namespace millrace::inline analysis {

// The mean speed between two times, within which the walls may turn any number of times.
double convection_in(const Case& settings, double first, double last);

}  // namespace millrace::inline analysis
