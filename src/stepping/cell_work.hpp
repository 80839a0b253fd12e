// What the forces and the walls do to the flow's energy.
#pragma once

#include <algorithm>

#include "grid/horizontal.hpp"

namespace millrace::inline stepping {

// Sums over cells, for each unit of their area in the plane.
struct CellWork {
  double of_forces = 0;
  double of_walls = 0;
  Horizontal pull;     // of the fluid on the lower wall, through the forces that it holds
  double seepage = 0;  // no sum, but the greatest of fastest_seepage

  void add(const CellWork& more) {
    of_forces += more.of_forces;
    of_walls += more.of_walls;
    pull.add(more.pull);
    seepage = std::max(seepage, more.seepage);
  }
};

}  // namespace millrace::inline stepping
