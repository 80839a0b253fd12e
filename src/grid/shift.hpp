// Moves between neighbouring cells, in which formulas are written.
#pragma once

#include "grid/velocity.hpp"

namespace millrace::inline grid {

// A number of cells along each axis.
struct Shift {
  int x = 0;
  int y = 0;
  int z = 0;

  constexpr Shift operator+(Shift other) const { return {x + other.x, y + other.y, z + other.z}; }
  constexpr Shift operator-() const { return {-x, -y, -z}; }
  constexpr Shift operator-(Shift other) const { return *this + -other; }
};

// One cell along an axis.
constexpr Shift along(int axis) { return {axis == kU, axis == kV, axis == kW}; }

}  // namespace millrace::inline grid
