#include "physics/walls.hpp"

namespace millrace::inline physics {

Walls walls_of(const Case& settings) {
  const WallConditions conditions(settings);
  const Index ny = settings.grid.ny();
  Walls walls{{{0, -1}, {ny - 1, ny}}};
  for (Wall& wall : walls) {
    for (int c = 0; c < kComponents; ++c) wall.ghosts[c] = conditions.of_mean(wall.side(), c);
    for (Index n = 0; n < std::ssize(settings.scalars); ++n)
      wall.scalars[n] = conditions.of_mean(wall.side(), kComponents + n);
    for (const int c : {kU, kW}) {
      const double grip = wall.grip[c / 2] = grip_of(settings, wall.side(), c);
      if (grip != 0) wall.velocity[c / 2] = wall.ghosts[c].offset / (2 * grip);
    }
    wall.blown = blows(settings, wall.side()) ? 1 : 0;
  }
  return walls;
}

}  // namespace millrace::inline physics
