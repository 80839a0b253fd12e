#include "case/snapshot_times.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::inline cases {

double count_snapshot_times(const OutputSettings& output, double after, double until) {
  return count_snapshot_times_exactly(output, with_rounding(after), with_rounding(until));
}

double count_snapshot_times_exactly(const OutputSettings& output, double after, double until) {
  const auto listed = static_cast<double>(std::ranges::count_if(
      output.snapshot_times, [&](double time) { return after < time && time <= until; }));
  if (!output.snapshot_interval) return listed;
  const double interval = *output.snapshot_interval;
  const auto regular_by = [&](double time) {
    constexpr double kRounding = 1e-9;  // of this division
    const double intervals = (time - output.snapshot_start.value_or(interval)) / interval;
    return std::max(std::floor(intervals + kRounding) + 1, 0.0);
  };
  return listed + std::max(regular_by(until) - regular_by(after), 0.0);
}

}  // namespace millrace::inline cases
