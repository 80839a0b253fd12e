// Linear combinations of the slots of scratch sheets: for the walls' ghosts, the relaxation of the
// pressure, and a mean flow along z.
#pragma once

#include "kernels/flow/sheet.hpp"

namespace millrace::inline kernels {

// to = weight from.
template <class Real>
void mirror_slot(Real* to, double weight, const Real* from, Patch patch);
// to += scale div(velocity). Returns the bits that it wrote, less those that it wrote over.
template <class Real>
BitSum<Real> add_divergence(Real* to, double scale, const Stencil<Real>& velocity,
                            const Spacing& spacing, Patch patch);
// w += scale (div(velocity) on either side of its face).
template <class Real>
void add_divergence_to_w(Real* w, double scale, const Stencil<Real>& velocity,
                         const Spacing& spacing, Patch patch);

}  // namespace millrace::inline kernels
