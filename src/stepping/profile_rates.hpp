// What the mean profiles ask of the step.
#pragma once

#include "stepping/totals.hpp"

namespace millrace::inline stepping {

// Between any two planes.
double steepest_shear(const Grid& grid, const MeanFlow& means);

// The fastest that diffusion along y changes any plane's mean, over the range of that field's
// values. A source counts too, where a wall holds the field's value against it. A step that is long
// beside this would turn the sign of the sharp features, where it should damp them.
double settling_rate(const Case& settings, const MeanFlow& means, const SweepTotals& totals,
                     double longest_step);

}  // namespace millrace::inline stepping
