// The steady laminar flow of a case, as its grid gives it.
#pragma once

#include <vector>

#include "case/case.hpp"

namespace millrace::inline physics {

// Whether a canopy, or a map that a wall holds, gives whole planes one drag.
bool has_level_drag(const Case& settings);

// u and w in each plane, in the walls' frame. It takes in the walls' steady motion, rotation and
// those drags. The viscosity must not be 0.
std::vector<InPlane> laminar_profile(const Case& settings);
// The -dp/dx that drives it.
double laminar_force(const Case& settings);

}  // namespace millrace::inline physics
