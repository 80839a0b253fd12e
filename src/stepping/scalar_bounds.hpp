// How far a sound scalar can spread. Advection conserves its variance and diffusion lowers it, so
// only the walls and the source can add to that of the start.
#pragma once

#include "stepping/totals.hpp"

namespace millrace::inline stepping {

// The rms over the whole channel of a scalar's departure from its mean, plus the furthest that a
// wall's value ever lies from that mean.
double spread_of(const Grid& grid, const ScalarSettings& scalar,
                 std::span<const ScalarPlane> planes);

// True if a scalar that had the spread `first` cannot have come to these planes by `time`.
bool is_runaway(const Case& settings, const ScalarSettings& scalar, double first, double time,
                std::span<const ScalarPlane> planes);

}  // namespace millrace::inline stepping
