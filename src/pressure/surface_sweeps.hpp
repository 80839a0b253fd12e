// The arithmetic of the surface method, for one bundle of streamwise wavenumbers at a time.
#pragma once

#include <span>
#include <vector>

#include "grid/layout.hpp"
#include "grid/view.hpp"
#include "kernels/transform/fft.hpp"
#include "kernels/transform/strip_sweep.hpp"
#include "pressure/block_closure.hpp"
#include "pressure/operator.hpp"
#include "pressure/wall_normal_modes.hpp"

namespace millrace {

// A block's *faces*, for one bundle, are two bundles for each of its cells in y, then a row for its
// lower and its upper end, unless that is a wall. On the way to the bundle's owner they hold the
// traces and end rows of the block's solution in isolation. On the way back they hold the sheets,
// and the true rows beyond its ends.
class SurfaceSweeps {
 public:
  // For one thread.
  struct Workspace {
    Buffer scratch, line, ends, padded_rows;
    std::vector<StripCell> cells;
  };

  SurfaceSweeps(const Grid& grid, const Layout& layout, Rank rank);

  Workspace make_workspace() const;
  Index faces_size(Index row) const;
  // The doubles in a whole line of traces or sheets.
  Index line_size() const { return ny_ * WallNormalModes::kElement; }
  // Appends the shift of each lane of each wall-normal mode.
  void append_shifts(Index bundle, std::vector<double>& shifts) const;

  // Solves the bundle's part of `field` with zero beyond its ends in y. That part keeps its
  // transform in z, unless padding makes that too long; then `finish_block` repeats it.
  void isolate_block(const View& field, Index bundle, double* faces, Workspace& work) const;
  // Gives the modes of the traces that the column's blocks have once they are joined in y. `faces`
  // has an entry for each row.
  void find_traces(Index bundle, std::span<double* const> faces, double* modes,
                   Workspace& work) const;
  // Given the modes of the sheets, replaces the faces by their answers.
  void answer_blocks(Index bundle, std::span<double* const> faces, const double* modes,
                     Workspace& work) const;
  // Solves the block again with its answer, and transforms it back in z.
  void finish_block(const View& field, Index bundle, double* faces, Workspace& work) const;

 private:
  Index rows() const { return layout_.rows(); }
  Bundles lower_end(Index row, double* faces) const;
  Bundles upper_end(Index row, double* faces) const;
  Strip strip_of(Range cells, Index bundle, Workspace& work) const;
  Strip block_strip(const View& field, Index bundle, Workspace& work) const;
  void transform_rows(const View& field, Index bundle, Workspace& work) const;
  Strip column_strip(Index bundle, std::span<double* const> faces, Workspace& work) const;

  const Layout& layout_;
  Index row_, ny_;
  BlockClosure closure_;
  Index row_size_;  // in doubles
  double scale_;
  WallNormalOperator y_;
  WallNormalModes modes_;
  Buffer x_shifts_;
  Fft z_fft_;
  std::vector<WavePair> waves_;
};

}  // namespace millrace
