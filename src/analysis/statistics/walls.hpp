// All that the statistics assume about the channel's walls, and about the forces between them.
#pragma once

#include <span>
#include <vector>

#include "analysis/variables.hpp"
#include "physics/walls.hpp"

namespace millrace::inline analysis {

// A wall that has a stress.
struct FrictionWall {
  Index face;
  Index cell;        // the plane of cells that touches it
  double u, w;       // with which it slides at time 0
  InPlane per_slip;  // its shear stress, over the cell's velocity relative to it

  // With which the fluid pulls the wall along. Any oscillation must have been taken off w.
  InPlane stress(double u_in_cell, double w_in_cell) const {
    return {per_slip[0] * (u_in_cell - u), per_slip[1] * (w_in_cell - w)};
  }
};

// The lower first. A wall that is not among them has no stress.
std::vector<FrictionWall> friction_walls(const Case& settings);

// Of the lower wall and the upper: wall_shift_at, or a sum or mean of that over samples.
using WallShifts = std::array<InPlane, 2>;
// For the quantities of an average, which take the walls' velocities at time 0 for their means.
Case with_walls_shifted(Case settings, const WallShifts& shifts);

// The square of the friction velocity that a mean stress gives.
double size_of_stress(InPlane stress, const Case& settings);

// False if only buoyancy drives the flow, which then has no wall units unless it is found to coast.
// `held` is the case as held_within gives it for a span.
bool is_sheared(const Case& settings, const Case& held);

// The y from which heights count: that of the lower wall, or the ground's mean.
double level_of_ground(const Case& settings);

// Whether the planes' mean velocity swings of itself: with the walls, or in the inertial
// oscillation that rotation about y allows. That is no turbulence, so moments are then about each
// instant's mean.
bool has_unsteady_mean(const Case& settings);

// For each face, the share of the fluid that lies below it. A steady total stress is linear in
// that. The points of u and of w may see different shares.
std::vector<double> fluid_below_faces(const Case& settings, int component);

// Means over time, at each height, along x and z.
struct MeanMomentum {
  InPlane velocity;  // in the walls' frame
  InPlane flux;      // uv and vw, on the lower face
  InPlane drag;      // the force of all that the walls hold
  InPlane thrust;    // that of the turbines, and of the other maps
};

// The shear stresses along one axis on all the faces. A force counts as the stress that would
// balance it from that face upwards, so that the total is a straight line once the flow is steady.
struct ShearStresses {
  std::vector<double> viscous, canopy, turbines, coriolis, total;
};
// `axis` is 0 for x, and 1 for z.
ShearStresses shear_stresses(std::span<const MeanMomentum> means, const Case& settings,
                             std::size_t axis);

}  // namespace millrace::inline analysis
