// What the forces and the walls do to the flow's energy.
#pragma once

#include <array>
#include <cmath>

#include "grid/horizontal.hpp"

namespace millrace::inline stepping {

// Sums over solid points, by their volume, of powers of the velocity at which each is held, over
// the step. That is in units of `seepage_unit`.
struct Seepage {
  double squares = 0;
  double fourths = 0;

  // Its rms, if each point is weighted by its own square. So ground through which little seeps
  // hardly counts, and yet a larger box of the same flow gives no more.
  double typical() const { return squares > 0 ? std::sqrt(fourths / squares) : 0; }
  void add(Seepage more) {
    squares += more.squares;
    fourths += more.fourths;
  }
};

// Sums over cells, for each unit of their area in the plane.
struct CellWork {
  double of_forces = 0;
  double of_walls = 0;
  std::array<Horizontal, 2> pulls{};  // of the fluid on each wall, through the forces that it holds
  Seepage seepage;

  void add(const CellWork& more) {
    of_forces += more.of_forces;
    of_walls += more.of_walls;
    pulls[0].add(more.pulls[0]);
    pulls[1].add(more.pulls[1]);
    seepage.add(more.seepage);
  }
};

}  // namespace millrace::inline stepping
