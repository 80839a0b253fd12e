// Figures that a run cannot know, which are given as NaN with the reason.
#pragma once

#include <string>

#include "analysis/statistics/convergence.hpp"
#include "analysis/statistics/profiles.hpp"

namespace millrace::inline analysis {

// The Stokes layer of a wave that travels along the walls has no mean over a plane, so the samples
// count it as turbulence.
bool counts_wave_as_turbulence(const Case& settings);

// Convection without shear forms rolls that can keep their direction, number and shape for longer
// than any run. Its batches then agree far better than its seeds do, and one run cannot tell when.
// This says so in a sentence or two, and is empty for any other flow.
std::string_view why_no_errors(const Convergence& span);

// Blanks whichever of its values and errors are spoilt by a wave, the rolls, the ground, or the
// sums of an earlier release.
void withhold(Quantity& quantity, const Case& settings, const Convergence& span,
              const Regime& regime);

// Blanks it if it is of a scalar that enters the `whole` case with a value of its own. The ambient
// flow has only a stand-in for that, without its walls and its source.
void withhold_stand_in(Quantity& quantity, const Case& whole);

// Sentences for the verdict, each after a space. Empty if nothing is withheld.
std::string remarks_on_withheld(const Case& settings, const Convergence& span);

}  // namespace millrace::inline analysis
