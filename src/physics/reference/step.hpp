// One step of `rk3-one-solve` on a whole grid, written to be checked against
// docs/accuracy/numerics.md. It is a hundred times slower than the real step, which the tests hold
// to it.
#pragma once

#include "physics/band.hpp"
#include "physics/reference/fringe.hpp"
#include "physics/reference/turbines.hpp"
#include "physics/reference/whole_grid.hpp"

namespace millrace::inline physics {

using WholeVelocity = std::array<WholeField, kComponents>;

struct ReferenceFlow {
  WholeVelocity velocity;  // in the computing frame
  // Means over the last step, and over the one before. The pressures have no hydrostatic part.
  WholeField p, p_before;
  double force = 0;  // -dp/dx
  double force_before = 0;
  double dt = 0;
  double dt_before = 0;
  double time = 0;
  std::vector<WholeField> scalars;
  std::vector<terms::Reading> discs;  // the velocity through each turbine
  std::vector<WholeField> predicted;  // the fields after the last step's stages
  WholeField guess;                   // and the pressure that those took, without its curvature
  double guessed_force = 0;
};

// Gives the phi with W (d2/dx2 + d2/dz2) phi + d2/dy2 phi = r.
using PoissonSolve = std::function<WholeField(const WholeField& r)>;

void reference_step(const Case& settings, const Band& band, double h, double long_share,
                    const PoissonSolve& solve, ReferenceFlow& flow,
                    const ReferenceInflow* inflow = nullptr);

}  // namespace millrace::inline physics
