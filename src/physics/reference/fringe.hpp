// The fringe of [inflow], for the reference step.
#pragma once

#include "physics/reference/whole_grid.hpp"

namespace millrace::inline physics {

// The inflow's fields in one step: at its start, after its stages, and at its end.
struct ReferenceInflow {
  std::vector<WholeField> before, predicted, after;
};

namespace reference {

// After the stages of a step of size h.
void blend_in(const WholeGrid& whole, const ReferenceInflow& inflow, double h, Level& now);

// The flow rate that component c must gain. There is none along an axis that has no fringe.
std::optional<double> shortfall_of(const WholeGrid& whole, const ReferenceInflow& inflow,
                                   const Level& now, int c);

}  // namespace reference
}  // namespace millrace::inline physics
