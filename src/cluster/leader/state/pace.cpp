#include "cluster/leader/state/pace.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace millrace::leader {
namespace {

// A forecast for hours needs a longer memory than one for seconds.
constexpr double kMemoryPerSecondLeft = 0.1;
constexpr double kShortestMemorySeconds = 10;
constexpr double kLongestMemorySeconds = 3600;
// Rows arrive in batches, so a shorter stretch says little.
constexpr double kLeastSeconds = 3;

}  // namespace

void Pace::add(double seconds, Index steps, const TimeSettings& end, const Row& row) {
  const double memory = std::clamp(kMemoryPerSecondLeft * seconds_left(end, row).value_or(0),
                                   kShortestMemorySeconds, kLongestMemorySeconds);
  const double kept = std::exp(-seconds / memory);
  seconds_ = kept * seconds_ + seconds;
  steps_ = kept * steps_ + static_cast<double>(steps);
  time_ = kept * time_ + static_cast<double>(steps) * row.dt;
}

std::optional<double> Pace::seconds_left(const TimeSettings& end, const Row& row) const {
  if (seconds_ < kLeastSeconds || time_ <= 0) return std::nullopt;
  double stretches = std::numeric_limits<double>::infinity();
  if (end.steps) stretches = static_cast<double>(*end.steps - row.step) / steps_;
  if (end.end_time) stretches = std::min(stretches, (*end.end_time - row.time) / time_);
  return std::max(stretches, 0.0) * seconds_;
}

}  // namespace millrace::leader
