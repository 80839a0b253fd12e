// All that the statistics assume about the channel's walls, and about the forces between them.
#pragma once

#include <span>
#include <vector>

#include "analysis/variables.hpp"
#include "case/case.hpp"

namespace millrace::inline analysis {

// A wall that the fluid sticks to.
struct FrictionWall {
  Index face;
  Index cell;       // the plane of cells that touches it
  double u, w;      // its mean velocity
  double per_slip;  // its shear stress, over the cell's velocity relative to it

  // Positive where the fluid pulls the wall along x.
  double stress(double u_in_cell) const { return per_slip * (u_in_cell - u); }
};

// The lower first. A wall that is not among them has no stress.
std::vector<FrictionWall> friction_walls(const Case& settings);

// Beyond the upper wall, fluctuations of u and w continue as this times their mirror image.
double mirror_sign_above(const Case& settings);

// Whether the two halves are mirror images on average, so that profiles may be folded.
bool has_mirror_symmetry(const Case& settings);

// Whether the mean force along x is the same at every height.
bool has_straight_total_stress(const Case& settings);

// nu dU/dy, the walls included.
std::vector<double> viscous_stress_on_faces(std::span<const double> u_mean, const Case& settings);

}  // namespace millrace::inline analysis
