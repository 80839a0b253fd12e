// The grid of a CaNS checkpoint.
#pragma once

#include "files/import/cans_checkpoint.hpp"
#include "grid/grid.hpp"

namespace millrace::inline files {

struct CansGrid {
  Grid grid;        // in half-heights; a two-dimensional run has one cell along x or z
  Index width = 0;  // the bytes of a real in the .bin files; 0 if the checkpoint needs none of them
  bool has_assumed_cells = false;  // those along the walls are the case's, for want of geometry.out
};

// What the files leave open is taken from `wanted`. Throws the cause.
CansGrid grid_of(const CansCheckpoint& checkpoint, const Grid& wanted);

}  // namespace millrace::inline files
