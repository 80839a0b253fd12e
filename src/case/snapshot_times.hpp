// When a job keeps its whole field.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// How many of the listed and the regular times lie after `after`, and at or before `until`. It is
// whole, but may be beyond any Index.
double count_snapshot_times(const OutputSettings& output, double after, double until);
// The same, with no allowance for the rounding of a flow's time.
double count_snapshot_times_exactly(const OutputSettings& output, double after, double until);

}  // namespace millrace::inline cases
