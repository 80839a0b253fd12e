// The tridiagonal solves in y of a block's spectrum, a *stack* at a time: one group of
// wavenumbers in z and one in x, through all the planes.
//
// The *traces* of a line are the sum of its first and last cells (even) and their difference (odd).
// Its *charges* are extra sources in those two cells, equal (even) or opposite (odd). A *face*
// holds one or the other for a group of wavenumbers along it, as a quad for each cell in y. Vector
// 2 e + a of that quad is part e, even (0) or odd (1), of coefficient a, cosine (0) or sine (1).
#pragma once

#include "base/bit_sum.hpp"
#include "kernels/tridiagonal/tridiagonal.hpp"

namespace millrace::inline kernels {

// One group of wavenumbers of one direction.
template <class Real>
struct WavenumberGroup {
  const Real* shifts;  // a vector: minus the second difference's eigenvalues
  // A quad, ordered like a face: the weight of each coefficient in each trace, and so too of each
  // charge in each coefficient.
  const Real* ends;
};

template <class Real>
struct Stack {
  BundlesOf<Real> quads;  // the first in each plane
  Index count;            // of wavenumbers in x
  WavenumberGroup<Real> x, z;
  Real scale;  // r is this times the stored value
  // The faces at the ends in x, for the group in z, and those at the ends in z, for the group in
  // x. Either is null where its direction is periodic.
  Real* x_face;
  Real* z_face;
  // The shifts of the sines in z, or null if they are the cosines'. Only where there are no faces.
  const Real* sine_shifts;
};

// A stack is swept this many wavenumbers in x at a time, so that what elimination leaves is still
// in the second-level cache when substitution needs it.
inline constexpr Index kSliceQuads = 4;

template <class Real>
constexpr Index stack_scratch_size(Index cells) {
  return cells * kSliceQuads * (kQuadOf<Real> + kVectorValues<Real>);
}

// Solves, adds the solution's traces to the faces, and leaves the stack as it was.
template <class Real>
void trace_stack(const TridiagonalOf<Real>& y, const Stack<Real>& stack, Real* scratch);

// Of the values that a pass replaces, and of those that it leaves.
template <class Real>
struct PassSums {
  BitSum<Real> read = 0, written = 0;
};

// Replaces r by p, with the faces' charges added to the right-hand side of tridiagonal.hpp. Where
// the shift is zero, the last p is pinned to zero.
template <class Real>
PassSums<Real> solve_stack(const TridiagonalOf<Real>& y, const Stack<Real>& stack, Real* scratch);

}  // namespace millrace::inline kernels
