// The largest values of a flow over some cells, from which the step's size follows.
#pragma once

#include <algorithm>

namespace millrace::inline grid {

struct Peaks {
  double speed = 0;       // |u|/dx + |v|/dy + |w|/dz
  double strain = 0;      // |du/dx| + |dv/dy| + |dw/dz|
  double divergence = 0;  // in magnitude

  void add(const Peaks& more) {
    speed = std::max(speed, more.speed);
    strain = std::max(strain, more.strain);
    divergence = std::max(divergence, more.divergence);
  }
};

}  // namespace millrace::inline grid
