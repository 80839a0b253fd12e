// The sums and maxima behind a row of diagnostics.
#pragma once

#include "kernels/flow/projection.hpp"

namespace millrace::inline kernels {

// Sums are of a line's cells, each times the height of its control volume.
struct LineMeasures {
  double departure = 0;           // u - mean u
  double squared_departure = 0;   // of all three components from their plane means
  double squared_gradient = 0;    // all nine derivatives; in y, those on the cell's lower face
  double largest_speed = 0;       // |u|/dx + |v|/dy + |w|/dz at the cell's centre
  double largest_divergence = 0;  // in magnitude

  void add(const LineMeasures& more) {
    departure += more.departure;
    squared_departure += more.squared_departure;
    squared_gradient += more.squared_gradient;
    largest_speed = std::max(largest_speed, more.largest_speed);
    largest_divergence = std::max(largest_divergence, more.largest_divergence);
  }
};

// Adds to `measures`. Reads one cell each way. The lower wall's shear counts for the half gap that
// is in the fluid.
void measure_lines(const Velocity& velocity, LineTotals plane_mean, const Spacing& spacing,
                   Strip strip, LineMeasures* measures);

}  // namespace millrace::inline kernels
