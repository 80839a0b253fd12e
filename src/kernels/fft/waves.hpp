// The spanwise waves of a block, for one bundle of streamwise wavenumbers.
//
// A block that is closed anti-periodically in z, with period M, has the waves exp(i t k), with
// t = pi (2 l + 1) / M. A *row* is their M amplitudes in one cell of y, in adjacent bundles. The
// last cell of the block's image is at k = -g. Each wave has the equation of tridiagonal.hpp, whose
// right-hand side here is
//
//   weight(j) source(j) + a(j) + (exp(i t g) - 1) b(j).
//
// a and b, the *sheets*, are a source and a dipole at the block's faces in z. The *traces* are the
// solution's value at k = 0 and its rise from k = -g. The values in the two end planes would say
// the same, but a rounding error in their difference grows M-fold across the block. A cell's sheets
// or traces are two adjacent bundles.
#pragma once

#include <span>

#include "kernels/tridiagonal/tridiagonal.hpp"

namespace millrace::inline kernels {

// The waves t and -t, which share their pivots.
struct WavePair {
  Index at, opposite_at;  // in doubles from the start of a row
  double shift;
  double versine, sin;  // 1 - cos(t g) and sin(t g)
  double share;         // in the traces: 1, or 1/2 where the two waves are one
};

struct Waves {
  std::span<const WavePair> pairs;
  const double* lane_shifts;
};

}  // namespace millrace::inline kernels
