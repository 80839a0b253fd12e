// Linear combinations of slots of scratch sheets: the walls' ghosts, and the relaxation of the
// pressure.
#pragma once

#include "kernels/flow/sheet.hpp"

namespace millrace::inline kernels {

// to = weight from + line, where `line` has a value for each cell of a row.
void mirror_slot(double* to, double weight, const double* from, const double* line, Patch patch);
// to = weight from + scale div(velocity). `from` may be `to`.
void add_divergence(double* to, double weight, const double* from, double scale,
                    const Stencil& velocity, const Spacing& spacing, Patch patch);
// w += scale (div(velocity) on either side of its face).
void add_divergence_to_w(double* w, double scale, const Stencil& velocity, const Spacing& spacing,
                         Patch patch);
// x += weight above, and then total += x.
void substitute_and_add(double* x, double weight, const double* above, double* total, Patch patch);

}  // namespace millrace::inline kernels
