// The tridiagonal solve of a block's waves, one row at a time, so that each row is still in cache
// from its transform in z. Elimination leaves p(j) = partial(j) + gain(j) p(j + 1).
#pragma once

#include "kernels/fft/waves.hpp"

namespace millrace::inline kernels {

// One cell's elimination. Leaks and gains have a vector of lanes for each pair of waves.
struct RowElimination {
  double dy, link_below, link_above;
  const double* partial_below;  // a row; before the first cell, the solution there
  double* leaks;                // renewed; before the first cell, link_below
  double* partial;
  double* gains;
};

// `partial` holds the source on entry.
void eliminate_source(const Waves& waves, const RowElimination& cell, double weight,
                      const Prefetch& prefetch);
void eliminate_sheets(const Waves& waves, const RowElimination& cell, const double* sheets,
                      const Prefetch& prefetch);

struct RowSubstitution {
  const double* partial;
  const double* gains;
  const double* above;  // the solution's next row
  double* solution;     // may be `above`
};

// `other_partial`, a row, is added to the cell's.
void substitute(const Waves& waves, const RowSubstitution& cell, const double* other_partial,
                const Prefetch& prefetch);
// Also gives the cell's traces, summed in the order of the pairs.
void substitute_and_trace(const Waves& waves, const RowSubstitution& cell, double* traces,
                          const Prefetch& prefetch);

}  // namespace millrace::inline kernels
