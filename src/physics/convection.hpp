// In turbulence along a wall, the pressure is mostly a pattern that travels with the eddies. If
// their speed along x is c, its second derivative in time is about
//
//   -(2 c d2p/dxdt + c^2 d2p/dx2).
//
// A long step adds that *curvature* to the straight line by which it guesses the pressure.
#pragma once

#include <span>

#include "physics/walls.hpp"
#include "base/knob.hpp"

namespace millrace::inline physics {

// Central differences find too little of the curvature, so it is multiplied by this.
#define kCurvatureGain KNOB("CARRY", 1.1)
// The mean flow sweeps the stages' divergence along, so the projection finds the guess's error
// downstream of where it was made. A long step moves it back by this part of the flow's travel.
#define kSweptShare KNOB("UNSWEEP", 0.4)

// It depends on the case alone.
class Convection {
 public:
  Convection(const Case& settings, double longest_step);

  // Beside a no-slip wall the projection hardly sees how the pressure varies along y, and would not
  // check an error that grew there. So only these planes have a curvature of their own.
  Range sources() const { return sources_; }
  // The plane whose curvature plane j takes.
  Index source_of(Index j) const { return std::clamp(j, sources_.begin, sources_.end - 1); }

  // From each plane's mean u to the speed of its eddies, both in the computing frame. The eddies
  // that press on a no-slip wall are some way above it, and move with the flow there.
  void find_speeds(std::span<const double> mean_u, std::span<double> speeds) const;

 private:
  double distance(const Wall& wall, Index j) const;

  const Grid& grid_;
  double viscosity_;
  Walls walls_;
  Range sources_;
};

}  // namespace millrace::inline physics
