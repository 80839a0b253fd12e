// The pass that ends a sweep, before the pressure solve.
#pragma once

#include "kernels/flow/sheet.hpp"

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
  // Whether the tile ends its block in x, and in z. Then u or w on the far faces is stored too.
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

// Stores a tile's velocity and divergence past the cache, and surveys each group of its rows. It
// retires those rows.
template <class Real>
DeliveredBits<Real> deliver_plane(const Stencil<Real>& velocity, Horizontal mean,
                                  Horizontal mean_of_lag, const Spacing& spacing, Patch own,
                                  const Delivery<Real>& delivery, CellSurvey* groups,
                                  Ledger<Real>& ledger);
// Call it before another thread reads what this one has delivered.
void finish_deliveries();

}  // namespace millrace::inline kernels
