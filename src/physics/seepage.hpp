// The flow that the pressure drives through solid ground, without which the step is not stable.
// journal/solid-ground.md has the analysis.
//
// In the stage before a projection, the ground's velocity is not 0 but -seepage_time grad(q), with
//
//   q = kSeepageOfChange (guess - p) + kSeepageOfPressure guess.
//
// A projection lets a little flow into the ground, which the next step takes out again. With an
// extrapolated guess that exchange would grow, and the first term damps it. The second keeps the
// pressure in the ground from drifting, and acts only on solid points.
#pragma once

#include "physics/band.hpp"
#include "physics/scheme.hpp"

namespace millrace::inline physics {

inline constexpr double kSeepageOfChange = 0.9;
inline constexpr double kSeepageOfPressure = 0.02;

// It is less for v in the band, whose viscous term magnifies a correction that varies in y.
inline double seepage_time(const Band& band, const Stage& stage, double dt, int component,
                           Index j) {
  constexpr double kMostMagnified = 1.5;
  const Links link = band.pressure_links(j);
  const double magnified = 1 + 2 * stage.viscous.next * dt * (link.below + link.above);
  return stage.rate * dt *
         (component == kV ? std::min(kMostMagnified / magnified, 1.0) : band.weight()[j]);
}

}  // namespace millrace::inline physics
