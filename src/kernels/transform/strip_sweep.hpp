// The wall-normal sweep of the surface method, for one bundle of streamwise wavenumbers.
//
// A block that is closed anti-periodically in z, with period M, has the waves exp(i t k), with
// t = pi (2 l + 1) / M. A *row* is their M amplitudes in one cell of y. The last cell of the
// block's image is at k = -g. Each wave has the equation of tridiagonal.hpp, whose right-hand side
// here is
//
//   weight(j) source(j) + a(j) + (exp(i t g) - 1) b(j).
//
// a and b, the *sheets*, are a source and a dipole at the block's faces in z. The *traces* are the
// solution's value at k = 0 and its rise from k = -g. The values in the two end planes would say
// the same, but a rounding error in their difference grows M-fold across the block.
#pragma once

#include <span>

#include "kernels/transform/tridiagonal.hpp"

namespace millrace {

// The waves t and -t, which share their pivots.
struct WavePair {
  Index place, opposite_place;  // in a row
  double shift;
  double versine, sin;  // 1 - cos(t g) and sin(t g)
  double share;         // in the traces: 1, or 1/2 where the two waves are one
};

// A bundle sequence with no data stands for zero as an input, and is skipped as an output.
struct StripCell {
  Bundles source;
  double weight = 0;
  Bundles solution;  // may be `source`
};

struct Strip {
  Ladder ladder;
  std::span<const WavePair> waves;
  const double* lane_shifts;
  const StripCell* cells;
  Bundles below, above;            // the solution's rows beyond the ladder
  const double* sheets = nullptr;  // two bundles for each cell, if any
  double* traces = nullptr;        // likewise, and added to
};

constexpr Index strip_scratch_size(Index cells) { return cells * 10 * kLaneCount; }

// Traces are summed in the order of `waves`.
void sweep_strip(const Strip& strip, double* scratch);

}  // namespace millrace
