// What each wall does to the velocity. Ghost cells, the implicit band and the diagnostics all
// follow from this.
#pragma once

#include "case/case.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline physics {

// The value of a ghost cell just beyond a wall, from that of the cell just inside.
struct Ghost {
  double mirror = 0;
  double offset = 0;

  double of(double inside) const { return mirror * inside + offset; }

  // For a quantity that has this value on the wall.
  static Ghost with_value(double value) { return {-1, 2 * value}; }
};

struct Wall {
  Index inside = 0;  // the j of the cells that touch it
  Index beyond = 0;  // that of their ghosts
  // In the computing frame. v is zero on both walls, and the upper one is its ghost plane.
  std::array<Ghost, kComponents> ghosts{};
};

// The lower, then the upper.
using Walls = std::array<Wall, 2>;

Walls walls_of(const Case& settings);

}  // namespace millrace::inline physics
