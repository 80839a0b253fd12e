// v on walls that blow, for the reference step.
#pragma once

#include "physics/reference/whole_grid.hpp"

namespace millrace::inline physics::reference {

// On the upper wall of a flow that has no divergence, or nothing if that does not blow.
WholeField upper_v_of(const WholeGrid& whole, const Level& projected);

// Under or over that cell, at `time` in a step of size h from `first`.
double v_on_wall(const WholeGrid& whole, const Level& first, double h, double time, bool top,
                 Cell cell);

}  // namespace millrace::inline physics::reference
