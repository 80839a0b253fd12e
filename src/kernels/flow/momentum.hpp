// The momentum equations of one Runge-Kutta stage.
#pragma once

#include "kernels/flow/velocity.hpp"

namespace millrace {

// One component c at one height. With its six neighbours n, each across a side of its volume,
//
//   next = own c + sum_n (viscous_n -+ carry (a + b)_n) c_n - gradient (q - q_behind) + force
//          + older_own older,
//
// where a and b are the two velocities normal to that side, and the sign is minus for the
// neighbour ahead. That is the skew-symmetric form of advection.
struct ComponentWeights {
  double own = 0;
  std::array<double, 3> viscous_behind{};  // by axis
  std::array<double, 3> viscous_ahead{};
  std::array<double, 3> carry{};
  double gradient = 0;
  double force = 0;
  double older_own = 0;

  // In the band, `older`'s neighbours in y count too, and a step of Thomas's elimination follows:
  // next = (next + eliminate next_below) pivot.
  double older_below = 0;
  double older_above = 0;
  double eliminate = 0;
  double pivot = 1;
};

struct MomentumWeights {
  std::array<ComponentWeights, kComponents> of;
  // The side of a v volume is part of two cells: a + b stands for share_below a + share_above b.
  double share_below = 1;
  double share_above = 1;
  double mean_u = 0;
};

struct MomentumForm {
  bool has_older = false;  // `next` holds the velocity of the stage before `now`
  bool divergent = false;  // adds c div / 2, for the advective form, and mean_u div / 2 to u
  bool in_band = false;
  bool continues = false;     // the next call is for the strip above
  bool joined_below = false;  // in the band, and continuing an elimination
  bool joined_above = false;  // in the band, and so is the link to the plane above
};

// What the divergent terms have added to a line's u and w: momentum that must be taken back.
struct Drift {
  double u = 0;
  double w = 0;
};

struct MomentumFields {
  Velocity now;   // read one cell each way, and on the edges v(j + 1, k - 1) and w(j - 1, k + 1)
  Velocity next;  // `older` on entry
  // The pressure, and for the divergent form a quarter of the stage's step times div(now). Each is
  // valid at k - 1 too, and in the plane below.
  const double* q = nullptr;
  const double* divergence = nullptr;
  Index to_plane_below = 0;
  std::array<const double*, 2> upcoming{};  // strips to bring into the cache
  // In the band: `older` of the plane below, and where to keep this plane's for the next call.
  std::array<const double*, kComponents> older_below{};
  std::array<double*, kComponents> older_kept{};
  Drift* drift = nullptr;  // one for each line, if it is wanted
};

// Plain pointers address the strip's first line, and have the fields' stride in z.
void advance_momentum(const MomentumFields& fields, const MomentumWeights& weights,
                      MomentumForm form, Strip strip);

// q = newer p + older p_before + relax divergence.
struct PressureGuess {
  double newer = 1;
  double older = 0;
  double relax = 0;
};

struct GuessFields {
  ConstView p, p_before;
  Velocity velocity;
  double* q = nullptr;
  double* divergence = nullptr;  // of the velocity, with the given spacing; if null, taken as 0
};

void guess_pressure(const GuessFields& fields, PressureGuess guess, const Spacing& spacing,
                    Strip strip);

}  // namespace millrace
