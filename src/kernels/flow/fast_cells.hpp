// Finds the cells whose v is too fast for an explicit step.
#pragma once

#include "kernels/flow/cell_mask.hpp"
#include "kernels/flow/implicit.hpp"

namespace millrace::inline kernels {

// What the search of one stage keeps from one plane to the next.
template <class Real>
struct FaceSearch {
  static constexpr Real kUnknown = -1;

  void begin_tile(Patch patch) {
    cells.set({patch.cells.begin - 1, patch.cells.end}, patch.width, cells.kMagnitude);
    least_room.fill({patch.rows.begin - 1, patch.rows.end}, kUnknown);
  }

  CellMask<Real> cells;
  ByRow<Real> least_room;  // in the next plane; it only saves time
};

// Flags wherever an upper face of the patch, or one just behind it, has |v| above `limit` times the
// room of either of its cells. Returns false if there is none.
template <class Real>
bool flag_fast_cells(const Stencil<Real>& velocity, double limit, const RoomWeights& room,
                     Patch patch, FaceSearch<Real>& search, ByRow<RowFlags>& flags);

}  // namespace millrace::inline kernels
