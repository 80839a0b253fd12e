// A relief as the grid sees it. journal/solid-ground.md has the choices behind this.
//
// A point of a velocity component is *solid* if it lies in the ground or shuts a dead end, and
// *cut* if the surface passes between it and a neighbour. Viscosity should tie a cut point to rest
// on the surface, which is nearer than that neighbour. The difference is a damping of the point, at
// a *rate* of its own.
#pragma once

#include <memory>

#include "case/relief.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline cases {

// The rate of a solid point. It is a power of two, and far above any other.
inline constexpr double kRateInSolid = 0x1p80;

struct Ground {
  struct Component {
    MapLines rates;
    // The part of each point's volume that counts as ground. It is 1 for a solid point, so any
    // fluid in that point's cell counts with a neighbour, whose share may then be negative.
    MapLines solid_shares;
    // For each plane of the grid: the share of its points outside the ground; and 1 less the mean
    // of their solid shares, which adds up to the fluid's true volume.
    std::vector<double> open_share, volume_share;
  };

  Index planes = 0;  // no point of a higher one is solid or cut
  std::array<Component, kComponents> components;
};

// Null if the case has no relief. The last one is kept, since several parts of a process ask.
std::shared_ptr<const Ground> ground_of(const Case& settings);

// Without building it. Both are 0 if the case has no relief.
Index planes_of_ground(const Case& settings);
double bytes_of_ground(const Case& settings);

}  // namespace millrace::inline cases
