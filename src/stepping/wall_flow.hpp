// v on the walls that blow, in one stage of one tile. The lower wall's is plane 0 of v, and the
// upper one's its ghost plane.
#pragma once

#include "stepping/tile_sheets.hpp"

namespace millrace::inline stepping {

template <class Real>
class WallFlow {
 public:
  WallFlow(TileSheets<Real>& sheets, int stage);

  // It comes before the tile reads and checks the planes that this needs.
  void begin_tile();
  // Into the stage's result, whose sheet has been written.
  void put(const Wall& wall);

 private:
  Real* line(const Wall& wall, Index row) {
    return &values_[wall.side()][(row + kMargin) * sheets_.own.width + kMargin];
  }
  void add_feedback(const Wall& wall, const Feedback& feedback, Index row);

  TileSheets<Real>& sheets_;
  int stage_;
  Patch patch_;
  std::array<std::vector<Real>, 2> values_;  // empty for a wall that does not blow
  std::array<BitSum<Real>, 2> sums_{};
};

// Adds the power that passes through such a wall, at the sweep's start, to each group of the tile's
// rows.
template <class Real>
void add_power_of_blowing(TileSheets<Real>& sheets, const Wall& wall, CellWork* groups);

}  // namespace millrace::inline stepping
