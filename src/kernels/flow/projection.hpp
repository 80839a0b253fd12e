// The passes on either side of a pressure solve.
#pragma once

#include "base/bit_sum.hpp"
#include "kernels/flow/measure.hpp"
#include "kernels/flow/momentum.hpp"

namespace millrace::inline kernels {

// Of a velocity that is about to be projected. A cell's speed is |u|/dx + |w|/dz, plus |v|/dy up to
// a limit, at its centre. Its lag is the same, with another mean flow and a share of v's part.
struct CellSurvey {
  Horizontal sum;          // of the fluctuations
  double lag = 0;          // summed, less that of its mean flow
  double squared_lag = 0;  // likewise
  double squared_divergence = 0;
  double largest_lag = 0;
  double largest_speed = 0;
  double largest_divergence = 0;  // in magnitude

  void add(const CellSurvey& more) {
    sum.add(more.sum);
    lag += more.lag;
    squared_lag += more.squared_lag;
    squared_divergence += more.squared_divergence;
    largest_lag = std::max(largest_lag, more.largest_lag);
    largest_speed = std::max(largest_speed, more.largest_speed);
    largest_divergence = std::max(largest_divergence, more.largest_divergence);
  }
};

inline double speed_of(Horizontal mean, const Spacing& spacing) {
  return std::abs(mean.u) * spacing.per_dx + std::abs(mean.w) * spacing.per_dz;
}

// Where one plane of a tile goes. Each view begins at the tile's first cell, on a vector boundary.
template <class Real>
struct Delivery {
  VelocityOf<Real> velocity;  // a whole vector past the end of a line may be overwritten
  BasicView<Real> divergence;
  double scale = 1;  // of the divergence
  double limit_in_y = 0;
  double share_of_v = 1;    // in the lag
  double limit_with_v = 0;  // v adds to a speed only up to this
  // Whether the tile ends its block in x, and in z. It then stores u or w on the far faces too.
  bool ends_x = false;
  bool ends_z = false;
};

// Of the cells and far faces that were stored.
template <class Real>
struct DeliveredBits {
  BitSum<Real> fields = 0;  // all together
  BitSum<Real> divergence = 0;

  void add(const DeliveredBits& more) {
    fields += more.fields;
    divergence += more.divergence;
  }
  bool operator==(const DeliveredBits&) const = default;
};

// Stores a tile's velocity and divergence past the cache, and surveys each group of its rows.
template <class Real>
DeliveredBits<Real> deliver_plane(const Stencil<Real>& velocity, Horizontal mean,
                                  Horizontal mean_of_lag, const Spacing& spacing, Patch own,
                                  const Delivery<Real>& delivery, CellSurvey* groups);
// Call it before another thread reads what this one has delivered.
void finish_deliveries();

// The new pressure gains share times the sum over the axes of c (phi ahead - phi behind) / 2. Here
// c is the Courant number of the new fluctuation at the cell's centre, as far as it is beyond
// +-calm.
struct GustWeights {
  double share = 0;
  double calm = 0;
};

// velocity += shift - step (weight dphi/dx, dphi/dy, weight dphi/dz), and
// p_before = guess + phi + constant - below (phi below - phi) - above (phi above - phi)
//            + swept (phi[i + 1] - phi[i - 1]).
template <class Real>
struct Correction {
  VelocityOf<Real> velocity;  // with u and w on the block's far faces, which are only read
  BasicView<const Real> phi;  // read one cell each way
  double step = 0;
  // Both are read one cell each way in x.
  BasicView<const Real> p;
  BasicView<Real> p_before;
  PressureGuess guess;
  double constant = 0;
  GustWeights gusts;
};

struct PlaneCorrection {
  double weight = 1;
  Horizontal shift;
  double below = 0;
  double above = 0;
  double swept = 0;
  CurvatureWeights curvature;
};

// Of the cells that a correction read, with the far faces and the ghosts ahead of phi.
template <class Real>
struct UncorrectedBits {
  BitSum<Real> fields = 0;  // all together
  BitSum<Real> phi = 0;
  BitSum<Real> p = 0;
  BitSum<Real> p_before = 0;

  void add(const UncorrectedBits& more) {
    fields += more.fields;
    phi += more.phi;
    p += more.p;
    p_before += more.p_before;
  }
};

template <class Real>
struct CorrectionBits {
  UncorrectedBits<Real> read;
  // Of those that it wrote.
  std::array<BitSum<Real>, kComponents> velocity{};
  BitSum<Real> p_before = 0;

  void add(const CorrectionBits& more) {
    read.add(more.read);
    for (int c = 0; c < kComponents; ++c) velocity[c] += more.velocity[c];
    p_before += more.p_before;
  }
};

// The rows of a plane must be corrected in rising order. A whole vector past the end of a line may
// be overwritten.
template <class Real>
CorrectionBits<Real> correct_rows(const Correction<Real>& correction, Index j, Range rows,
                                  const PlaneCorrection& plane, const Spacing& spacing);

}  // namespace millrace::inline kernels
