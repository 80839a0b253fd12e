// The arithmetic of the surface method, for one bundle of streamwise wavenumbers at a time.
#pragma once

#include <span>
#include <vector>

#include "grid/layout.hpp"
#include "kernels/tridiagonal/column_sweep.hpp"
#include "pressure/operator.hpp"
#include "pressure/spectrum.hpp"
#include "pressure/surface/block_closure.hpp"
#include "pressure/surface/strip.hpp"
#include "pressure/surface/wall_normal_modes.hpp"

namespace millrace::inline pressure {

// A block's *faces*, for one bundle, are two bundles for each of its cells in y, then a row for its
// lower and its upper end, unless that is a wall. On the way to the bundle's owner they hold the
// traces and end rows of the block's solution in isolation. On the way back they hold the sheets,
// and the true row just below each cut. That is the last row of one block and the ghost of the
// next, which so get the same bits.
class SurfaceSweeps {
 public:
  // For one thread.
  struct Workspace {
    StripScratch strip;
    Buffer sheet_partials, line, column;
    Buffer modes;  // of a whole line's traces or sheets
    std::vector<CutRows> cuts;
  };

  // The rows of `spectrum` are packed, with room for the block's closure.
  SurfaceSweeps(const Grid& grid, const Layout& layout, Rank rank, const Spectrum& spectrum);

  Workspace make_workspace() const;
  Index faces_size(Index row) const;
  std::span<const double> eigenvalues() const { return modes_.eigenvalues(); }
  std::span<const double> lane_shifts(Range bundles) const;

  // Solves the block with zero beyond its ends in y. The spectrum keeps the elimination's partials.
  void isolate_block(Index bundle, double* faces, Workspace& work) const;
  // Leaves in `work` the modes of the traces that the column's blocks have once they are joined in
  // y. `faces` has an entry for each row.
  void find_traces(Index bundle, std::span<double* const> faces, Workspace& work) const;
  // Given the modes of the sheets there, replaces the faces by their answers.
  void answer_blocks(Index bundle, std::span<double* const> faces, Workspace& work) const;
  // Adds the answer's partials to the block's, substitutes, and transforms back in z.
  void finish_block(Index bundle, double* faces, Workspace& work) const;

 private:
  Index rows() const { return layout_.rows(); }
  double* lower_end(Index row, double* faces) const;
  double* upper_end(Index row, double* faces) const;
  Waves waves_of(Index bundle) const { return {pairs_, &x_shifts_[bundle * kLaneCount]}; }
  Strip strip_of(Range cells, Index bundle, Workspace& work) const;
  Column column_of(Index bundle, std::span<double* const> faces, Workspace& work) const;

  const Layout& layout_;
  Spectrum spectrum_;
  Index row_, ny_;
  BlockClosure closure_;
  Index row_size_;  // in doubles
  double scale_;
  WallNormalOperator y_;
  WallNormalModes modes_;
  Buffer x_shifts_;
  Fft z_fft_;
  std::vector<WavePair> pairs_;
};

}  // namespace millrace::inline pressure
