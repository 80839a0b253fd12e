// What the forces and the walls do to the flow's energy.
#pragma once

#include <algorithm>
#include <array>

#include "grid/horizontal.hpp"

namespace millrace::inline stepping {

// Sums over cells, for each unit of their area in the plane.
struct CellWork {
  double of_forces = 0;
  double of_walls = 0;
  std::array<Horizontal, 2> pulls{};  // of the fluid on each wall, through the forces that it holds
  double seepage = 0;                 // no sum, but the greatest of fastest_seepage

  void add(const CellWork& more) {
    of_forces += more.of_forces;
    of_walls += more.of_walls;
    pulls[0].add(more.pulls[0]);
    pulls[1].add(more.pulls[1]);
    seepage = std::max(seepage, more.seepage);
  }
};

}  // namespace millrace::inline stepping
