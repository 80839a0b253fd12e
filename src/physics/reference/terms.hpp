// The terms of docs/accuracy/equations.md, for one field in one cell. Each is written straight
// from the case, and shares nothing with the real step, so that a fault in either shows.
#pragma once

#include "physics/reference/whole_grid.hpp"

namespace millrace::inline physics::reference {

// The field's rate of change, but for the pressure and its mean gradient along x.
double rate_of_change(const WholeGrid& whole, const Level& now, int field, Cell cell);

// The sponge's term, which that leaves out. `means` has one cell in each plane.
double damping(const WholeGrid& whole, const Level& now, const Level& means, int field, Cell cell);

// Of the case's [[forces]], which rate_of_change leaves out too.
double mapped_forces(const WholeGrid& whole, const Level& now, int field, Cell cell);

}  // namespace millrace::inline physics::reference
