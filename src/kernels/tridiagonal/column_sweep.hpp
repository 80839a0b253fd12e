// Joins the blocks of a column in y, for the waves of one bundle.
//
// Side by side, the blocks' isolated solutions fail their equations only next to each cut, where
// each lacks the other's end row. These sweeps solve for the correction along the whole line. With
// no source inside a block, elimination there carries one real factor instead of four amplitudes.
#pragma once

#include "kernels/fft/waves.hpp"

namespace millrace::inline kernels {

// The end rows of the isolated solutions on either side of a cut.
struct CutRows {
  double* below;
  double* above;
};

struct Column {
  Ladder ladder;                  // from wall to wall
  std::span<const Index> faces;   // between the blocks, with both walls
  std::span<const CutRows> cuts;  // one for each face but the walls
  Waves waves;
};

constexpr Index column_scratch_size(Index cells, Index blocks) {
  return (8 * cells + 32 * blocks) * kLaneCount;
}

// Adds the correction's traces to those of each cell, in the order of the pairs.
void correct_traces(const Column& column, double* traces, double* scratch);

// Replaces both rows of each cut by the true solution just below it, given each cell's sheets.
void solve_at_cuts(const Column& column, const double* sheets, double* scratch);

}  // namespace millrace::inline kernels
