// The actuator discs of docs/accuracy/equations.md, written straight from the case.
#pragma once

#include "case/terms/reach.hpp"
#include "physics/reference/whole_grid.hpp"

namespace millrace::inline physics::reference {

// For each component. `discs` has the velocity through each disc, as it was last read.
std::vector<WholeField> turbine_forces(const WholeGrid& whole,
                                       const std::vector<terms::Reading>& discs, double time);
void read_discs(const WholeGrid& whole, const Level& now, std::vector<terms::Reading>& discs);

}  // namespace millrace::inline physics::reference
