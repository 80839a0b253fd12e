// The two walls of a case, with the ghosts of the planes' means as its conditions give them at time
// 0. The implicit band and the diagnostics follow from these.
#pragma once

#include "case/walls/conditions.hpp"

namespace millrace::inline physics {

struct Wall {
  Index inside = 0;  // the j of the cells that touch it
  Index beyond = 0;  // that of their ghosts
  // In the computing frame. v has no mean on either wall, and the upper one is its ghost plane.
  std::array<Ghost, kComponents> ghosts{};
  std::array<Ghost, kMostScalars> scalars{};
  // Along x, and along z.
  InPlane grip{};      // see grip_of
  InPlane velocity{};  // its own, in the computing frame; 0 on a lid
  Index blown = 0;     // not 0 if fluid passes through it

  Ghost ghost(Index field) const {
    return field < kComponents ? ghosts[field] : scalars[field - kComponents];
  }
  WallSide side() const { return beyond < 0 ? kLowerWall : kUpperWall; }
  Index face() const { return std::max(inside, beyond); }
  Index inwards() const { return inside - beyond; }
  bool has_stress() const { return grip != InPlane{}; }
  bool blows() const { return blown != 0; }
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
