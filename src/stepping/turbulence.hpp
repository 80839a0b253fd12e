// How far a flow is the kind for which a long step was made: turbulence that travels along walls.
#pragma once

#include "case/step_size.hpp"
#include "physics/convection.hpp"
#include "stepping/mean_flow.hpp"

namespace millrace::inline stepping {

// From 0 to 1, for a flow with these peaks. Its eddies must overturn, and must make a good part of
// its dissipation.
double turbulence_of(const Grid& grid, const MeanFlow& means, const Peaks& peaks);

// The most cells that a plane's eddies cross in unit time. `speeds` are theirs along x. The guess
// of the pressure does not follow them along z, so cells that way count more.
double fastest_eddies(const Grid& grid, const MeanFlow& means, std::span<const EddySpeeds> speeds);

}  // namespace millrace::inline stepping
