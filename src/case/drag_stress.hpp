// How a flow's resistance is expected to divide between its walls and what stands in it.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// Each is for a unit of the walls' area, at the expected speed.
struct Stresses {
  double smooth = 0;    // of bare walls
  double standing = 0;  // what canopies and ground add to that
  double loose = 0;     // of the drags that no wall holds
  double turbines = 0;  // the part of that which is not from maps

  double added() const { return standing + loose; }
  // Whether wakes make much of the turbulence.
  bool has_wakes() const { return added() > smooth / 4; }
};

Stresses stresses_of(const Case& settings);

}  // namespace millrace::inline cases
