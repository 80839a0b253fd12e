#include "physics/walls.hpp"

namespace millrace::inline physics {

Walls walls_of(const Case& settings) {
  const std::array no_slip{Ghost::with_value(-settings.flow.frame_velocity), Ghost{},
                           Ghost::with_value(0)};
  const Index ny = settings.grid.ny();
  return {{{0, -1, no_slip}, {ny - 1, ny, no_slip}}};
}

}  // namespace millrace::inline physics
