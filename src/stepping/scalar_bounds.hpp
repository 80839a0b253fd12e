// How far a sound scalar can spread. Advection conserves its variance and diffusion lowers it, so
// only the walls and the source can add to what it had at any earlier time.
#pragma once

#include "stepping/totals.hpp"

namespace millrace::inline stepping {

// A scalar's *bound* is on the rms of its departure from its mean, over the whole channel. This
// gives it after a step of `dt` that ends in these planes, or nothing if the scalar has blown up.
// `bound` is that before the step, or negative if there was none.
std::optional<double> next_bound(const Case& settings, const ScalarSettings& scalar, double bound,
                                 double dt, std::span<const ScalarPlane> planes);

}  // namespace millrace::inline stepping
