// A case's grid and span in wall units, at the friction velocity that the case expects.
#pragma once

#include "case/case.hpp"

namespace millrace::inline planning {

struct Resolution {
  double re_tau = 0;
  double dx = 0;
  double dz = 0;
  double dy_wall = 0;  // the thicker of the two cells at the walls
  double dy_largest = 0;
  double lx = 0;
  double lz = 0;
};

// All zero without viscosity.
Resolution resolution_of(const Case& settings);

// The span of the average, in h / u_tau. It is known only if friction drives the flow, and the case
// gives both times and does not wait for convergence.
std::optional<double> expected_turnovers(const Case& settings);

MILLRACE_HAS_JSON(Resolution);

}  // namespace millrace::inline planning
