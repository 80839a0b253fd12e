// The three stages of a step. With F the explicit terms and L the band's viscosity, a stage is
//
//   next = now_weight now + older_weight older
//          + dt (rate F(now) + L(band_older older + band_now now + band_next next)),
//
// where `older` is the velocity of the stage before `now`. `next` takes the place of `older`, so
// two velocities suffice and no stage writes what its stencil reads. The explicit part is third
// order, with nodes (0, 1/4, 2/3) and weights (1/4, 0, 3/4). The implicit part is second order,
// and multiplies the stiffest modes by 0.24 a step.
#pragma once

#include <array>

namespace millrace::inline stepping {

struct Stage {
  double node = 0;  // the time of `now`, as a part of the step
  double now_weight = 1;
  double older_weight = 0;
  double rate = 1;
  double band_older = 0;
  double band_now = 0;
  double band_next = 0;
  double share = 0;  // of this stage's F in the whole step
  // With one solve a step, the stage's pressure gets -relaxation div(now) / dt, over the diagonal
  // of the Laplacian: half a Jacobi sweep towards the projection that was left out.
  double relaxation = 0;

  constexpr bool has_older() const { return older_weight != 0; }
};

inline constexpr std::array<Stage, 3> kStages{{
    {0.0, 1.0, 0.0, 1.0 / 4, 0.0, 1.0 / 12, 1.0 / 6, 1.0 / 4},
    {1.0 / 4, 1 - 17.0 / 9, 17.0 / 9, 8.0 / 9, 1.0 / 6, 5.0 / 9, 1.0 / 6, 0.0, 1.5},
    {2.0 / 3, 0.0, 1.0, 3.0 / 4, 4.0 / 15, 11.0 / 40, 5.0 / 24, 3.0 / 4},
}};

inline constexpr double kLargestBandNext = kStages[2].band_next;

// The largest dt times viscous eigenvalue in y that stays explicit.
inline constexpr double kExplicitInY = 1.5;

}  // namespace millrace::inline stepping
