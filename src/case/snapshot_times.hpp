// When a job keeps its whole field.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// How many of the listed and the regular times lie after `after`, and at or before `until`. It is
// whole, but may be beyond any Index.
double count_snapshot_times(const OutputSettings& output, double after, double until);
// The same, with no allowance for the rounding of a flow's time.
double count_snapshot_times_exactly(const OutputSettings& output, double after, double until);

// Case::own holds it. A branch may name its parent's snapshot by the time that the parent's case
// gives for it, which is known before the step is.
struct ParentSnapshot {
  std::optional<double> time;
  bool operator==(const ParentSnapshot&) const = default;
};

inline std::optional<double> time_in_parent(const Case& branch) {
  return branch.own.of<ParentSnapshot>().time;
}

}  // namespace millrace::inline cases
