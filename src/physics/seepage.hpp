// The flow that the pressure drives through solid ground.
#pragma once

#include "physics/band.hpp"
#include "physics/scheme.hpp"

namespace millrace::inline physics {

// In the stage before a projection, a solid point of plane j gets the velocity -grad p times this
// time. The projection then corrects the pressure in the ground, which would otherwise drift
// without bound. It is less in the band, whose viscous term magnifies that correction.
inline double seepage_time(const Band& band, const Stage& stage, double dt, int component,
                           Index j) {
  constexpr double kShareOfStage = 0.15, kMostCorrection = 0.5;
  const Links link = band.pressure_links(j);
  const double magnified = 1 + 2 * stage.viscous.next * dt * (link.below + link.above);
  return stage.rate * dt * std::min(kShareOfStage, kMostCorrection / magnified) *
         (component == kV ? 1 : band.weight()[j]);
}

}  // namespace millrace::inline physics
