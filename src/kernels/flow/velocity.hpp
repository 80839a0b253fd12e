// What the flow kernels work on.
//
// Every line starts on a vector boundary and holds a periodic ghost cell at i = -1 and at i = nx.
// A kernel may read and write a whole vector past the end of a line, and renews the ghost cells of
// each line that it writes. All the fields of one call have the same strides.
#pragma once

#include <array>

#include "base/buffer.hpp"
#include "grid/view.hpp"

namespace millrace::inline kernels {

// Components, and the axes along which they point.
inline constexpr int kU = 0;
inline constexpr int kV = 1;
inline constexpr int kW = 2;
inline constexpr int kComponents = 3;

using Velocity = std::array<View, kComponents>;

// Part of a line, from a vector boundary. The part that is written last renews the ghost cells.
struct Segment {
  Range cells;
  bool last = true;
};

// A segment of the lines at height j whose k is in z: the piece of work of one kernel call.
struct Strip {
  Index j = 0;
  Range z;
  Segment x;
};

// Reciprocal lengths around plane j.
struct Spacing {
  double per_dx = 0;
  double per_dy = 0;   // the cell's height
  double per_gap = 0;  // between its centre and the one below
  double per_dz = 0;

  Spacing times(double scale) const {
    return {scale * per_dx, scale * per_dy, scale * per_gap, scale * per_dz};
  }
};

// With room for the ghosts, and for the spectrum that a pressure solve leaves in a line.
constexpr Index line_stride(Index nx) { return round_up(nx, kVectorDoubles) + 2 * kVectorDoubles; }

inline void wrap_line(double* line, Index nx) {
  line[-1] = line[nx - 1];
  line[nx] = line[0];
}

}  // namespace millrace::inline kernels
