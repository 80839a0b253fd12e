// What the mean profiles ask of the step.
#pragma once

#include "stepping/totals.hpp"

namespace millrace::inline stepping {

// Between any two planes.
double steepest_shear(const Grid& grid, const MeanFlow& means);

// How fast sources raise a scalar as a whole, with nothing to stop them. The departures that this
// leaves outlast it, so it is the faster of the rise in this step and the mean rise so far.
double free_rise(const Case& settings, const ScalarSettings& scalar, StepSpan step);

// The fastest that diffusion along y changes any plane's mean, over the range of that field's
// values. A source counts too, where a wall holds the field's value against it. A step that is long
// beside this would turn the sign of the sharp features, where it should damp them.
double settling_rate(const Case& settings, const MeanFlow& means, const SweepTotals& totals,
                     StepSpan longest);

}  // namespace millrace::inline stepping
