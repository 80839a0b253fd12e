// Synthetic turbulence: random eddies of every size from the wall's to the channel's.
#pragma once

#include "case/case.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline physics {

// Gives fluctuations that are divergence-free on the grid, have no plane mean and vanish at the
// walls. The case must have a viscosity and an expected friction velocity.
template <class Real>
void fill_with_eddies(const Case& settings, const VelocityOf<Real>& velocity);

// Whether the grid has room for any of them.
bool resolves_eddies(const Case& settings);

}  // namespace millrace::inline physics
