// One number's history over the windows of a run: when it became steady, and whether it has.
#pragma once

#include <vector>

#include "grid/box.hpp"

namespace millrace::inline analysis {

// Relative changes below this are steady for every purpose.
inline constexpr double kSteady = 1e-4;

// Its mean in each window that has samples. A change far below `scale` never counts.
struct Series {
  std::vector<double> weights;
  std::vector<double> values;

  Index size() const { return std::ssize(values); }
  double mean(Range part, Range left_out = {}) const;
  // From the first half of `part` to the second.
  double change(Range part) const { return mean(part.part(1, 2)) - mean(part.part(0, 2)); }

  // Where the rest's mean first has an apparent variance within `gain` times the least (the
  // marginal standard error rule).
  Index end_of_transient(double scale, double gain) const;
  // Whether that change stands out from the scatter between successive batches, which a trend
  // hardly widens.
  bool drifts(Range part, Index batches, double scale) const;
};

}  // namespace millrace::inline analysis
