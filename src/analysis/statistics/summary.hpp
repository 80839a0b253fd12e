// The small part of what the observers save.
#pragma once

#include "analysis/statistics/convergence.hpp"
#include "base/bytes.hpp"

namespace millrace::inline analysis {

struct ObservedSummary {
  Windows windows;
  // A field's p is the saved p + p_weight (p - p_before), less this mean over the volume. Releases
  // up to 0.5.0 stored no weight, and their p stays behind the velocity by up to half a step.
  double mean_pressure = 0;
  double p_weight = 0;
  // Whether output was made up to with_rounding() of the save's time, and not just that time.
  bool was_rounded = true;
  // Of the local averages, if the planes have converged, for readers who cannot afford their sums.
  std::vector<Shortfall> shortfalls;

  Bytes encoded() const;
  // Refuses a newer format.
  static ObservedSummary decoded(ByteView bytes);
  // Its `was_rounded`, in any format.
  static bool says_rounded(ByteView bytes);
};

}  // namespace millrace::inline analysis
