// The momentum equations of one Runge-Kutta stage.
#pragma once

#include "kernels/flow/projection.hpp"

namespace millrace::inline kernels {

// Each component c has six neighbours n, each across a side of its volume, and
//
//   next = own c + older_own older + sum_n (viscous_n -+ carry (a + b)_n) c_n
//          - gradient (q - q_behind) + force,
//
// where a and b are the two velocities normal to that side, and the sign is minus for the
// neighbour ahead. That is the skew-symmetric form of advection. These weights differ between v, on
// the cells' faces, and u and w, at the height of their centres.
struct HeightWeights {
  double own = 0;
  double older_own = 0;
  double viscous_below = 0;
  double viscous_above = 0;
  double carry_y = 0;

  // In the band a step of Thomas's elimination follows:
  //   next = pivot (next + older_above older(j + 1) + handed),
  // and the plane above is handed hand_next next + hand_older older.
  double older_above = 0;
  double pivot = 1;
  double hand_next = 0;
  double hand_older = 0;
};

struct MomentumWeights {
  HeightWeights centre, face;
  double viscous_x = 0;
  double viscous_z = 0;
  double carry_x = 0;
  double carry_z = 0;
  // The side of a v volume is part of two cells: a + b stands for share_below a + share_above b.
  double share_below = 1;
  double share_above = 1;
  double older_pressure = 0;  // q = p + older_pressure p_before
  std::array<double, kComponents> gradient{};
  double force = 0;  // on u

  // The divergent forms add (c + offset) E - relax D. E is the sum of +-carry (a + b)_n, the flow
  // out of c's volume, and D the like for the cell: carry times the change of each component across
  // it. The divergence of the cell behind follows from the two, so its gradient needs no other
  // cell's.
  std::array<double, kComponents> offset{};
  std::array<double, kComponents> relax{};
};

enum class MomentumForm {
  first,     // there is no `older`
  later,     // `next` holds `older` on entry: the velocity of the stage before `now`
  relaxing,  // that, and divergent
  drifting,  // that, but without `relax`; it sums what the divergent terms add to u and w
};

// The starts of segments, each about as long as the strip's, to bring into the cache meanwhile.
using Upcoming = std::span<const double* const>;

struct MomentumFields {
  Velocity now;  // read one cell each way, and on the edges v(j + 1, k - 1) and w(j - 1, k + 1)
  Velocity next;
  ConstView p, p_before;  // read one cell back each way
  // Given only in the band: what each plane hands to the next, on the strip's lines.
  std::array<double*, kComponents> handed{};
  bool joined_above = false;  // whether the link to the plane above is implicit
  Upcoming upcoming;
  LineTotals* drift = nullptr;  // one for each line, to add to
};

void advance_momentum(const MomentumFields& fields, const MomentumWeights& weights,
                      MomentumForm form, Strip strip);

}  // namespace millrace::inline kernels
