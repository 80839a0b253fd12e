// The fringe of [inflow], for the reference step.
#pragma once

#include "physics/reference/whole_grid.hpp"

namespace millrace::inline physics {

// The inflow's fields in one step: at its start, after its stages, and at its end.
struct ReferenceInflow {
  std::vector<WholeField> before, predicted, after;
  WholeField guess;  // of its pressure over the step; empty if it has none
  double force = 0;  // and of its -dp/dx
};

namespace reference {

// After the stages of a step of size h, which took those guesses of p and -dp/dx. `weight` is W(y).
void blend_in(const WholeGrid& whole, const ReferenceInflow& inflow, double h,
              const WholeField& guess, double force, std::span<const double> weight, Level& now);

// The flow rate that component c must gain. There is none along an axis that has no fringe.
std::optional<double> shortfall_of(const WholeGrid& whole, const ReferenceInflow& inflow,
                                   const Level& now, int c);

}  // namespace reference
}  // namespace millrace::inline physics
