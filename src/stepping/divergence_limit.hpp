// How much divergence a sound projection can leave. Sums of bits see only memory; this also sees
// arithmetic that has gone wrong in the pressure's solve, the correction or the coding of ghosts.
#pragma once

#include "stepping/totals.hpp"

namespace millrace::inline stepping {

// It depends on one step alone, so a replay from any save finds the same limit.
class DivergenceLimit {
 public:
  explicit DivergenceLimit(const Case& settings);

  // After a step of this size, which had these peaks and left a flow with these measures.
  double after(double dt, const Peaks& peaks, const Measures& measures) const;

 private:
  double rounding_;
  double usual_rate_;           // at which the case's speed crosses a cell
  double shortest_;             // side of any cell
  double aspect_;               // the longest side in the plane over that
  double forced_pressure_ = 0;  // that may balance the maps of forces, however still the fluid is
};

}  // namespace millrace::inline stepping
