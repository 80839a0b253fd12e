// The two walls of a case, with the ghosts of the planes' means as its conditions give them at time
// 0. The implicit band and the diagnostics follow from these.
#pragma once

#include "case/walls/conditions.hpp"

namespace millrace::inline physics {

struct Wall {
  Index inside = 0;  // the j of the cells that touch it
  Index beyond = 0;  // that of their ghosts
  // In the computing frame. v is zero on both walls, and the upper one is its ghost plane.
  std::array<Ghost, kComponents> ghosts{};
  std::array<Ghost, kMostScalars> scalars{};

  Ghost ghost(Index field) const {
    return field < kComponents ? ghosts[field] : scalars[field - kComponents];
  }
  WallSide side() const { return beyond < 0 ? kLowerWall : kUpperWall; }
  bool slips() const { return ghosts[kU].mirror > 0; }
};

// The lower, then the upper.
using Walls = std::array<Wall, 2>;

Walls walls_of(const Case& settings);

// The flux into the fluid through a wall, of a quantity that has this value in the cell beside it.
inline double flux_through(const Wall& wall, const Grid& grid, Ghost ghost, double diffusivity,
                           double inside) {
  return diffusivity * (ghost.of(inside) - inside) / grid.dy(wall.inside);
}

}  // namespace millrace::inline physics
