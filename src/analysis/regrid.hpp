// Carrying a velocity field to another grid, box, Reynolds number or forcing.
#pragma once

#include <memory>

#include "case/case.hpp"
#include "grid/resampling.hpp"
#include "grid/view.hpp"

namespace millrace::inline analysis {

// The case's initial.scale, or else the factor that brings a flow whose expected bulk velocity was
// `bulk_velocity` to the case's. That is 1 if either is 0, which also stands for unknown.
double velocity_factor(double bulk_velocity, const Case& settings);

// The axes along which a field on `from` is repeated under a wave on the walls, or among things
// that stand in place. The copies must keep to those, so they are alike, and only noise can part
// them.
ExactRepeats exact_repeats(const Grid& from, const Case& settings);

// `into` may reach beyond the ends of `grid` in x and z.
void read_periodically(ArraySource& arrays, std::string_view name, const Grid& grid,
                       const View& into);

// "u", "v", "w" and the scalars' arrays on the case's grid and in the walls' frame, from `arrays`,
// which must outlive the result. A closed channel gives an open one its lower half, and an open one
// fills a closed one with its mirror image. Interpolation is cubic, and exact along an axis that
// the grids share. A smaller box is repeated, and then stretched, to fill the case's. A read holds
// a few tens of megabytes, and its bits do not depend on how reads are cut. The result is not
// divergence-free.
std::unique_ptr<ArraySource> regridded(const FieldInfo& from, ArraySource& arrays,
                                       const Case& settings);

}  // namespace millrace::inline analysis
