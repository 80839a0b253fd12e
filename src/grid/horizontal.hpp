// A vector along the walls.
#pragma once

#include <cmath>

#include "grid/velocity.hpp"

namespace millrace::inline grid {

// Of u and w.
struct Horizontal {
  double u = 0;
  double w = 0;

  double of(int component) const { return component == kU ? u : component == kW ? w : 0; }
  double magnitude() const { return std::sqrt(u * u + w * w); }
  Horizontal operator-(Horizontal other) const { return {u - other.u, w - other.w}; }
  void add(const Horizontal& more) {
    u += more.u;
    w += more.w;
  }
};

}  // namespace millrace::inline grid
