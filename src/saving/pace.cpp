#include "saving/pace.hpp"

#include <algorithm>

#include "planning/save_spread.hpp"

namespace millrace::inline saving::storage {
namespace {

// After a delay, such as a link's waking, a burst would hold up the step as much as no pace at all.
constexpr double kCatchUpFactor = 1.5;
// A thread that shares its core wakes late, which must not slow the catching up.
constexpr double kLateWakingSeconds = 0.02;

}  // namespace

Pace::Pace(Index shard_bytes, Index moved_bytes, double now)
    : shard_bytes_(static_cast<double>(shard_bytes)),
      moved_bytes_(static_cast<double>(moved_bytes)),
      due_(now),
      earliest_(now) {}

double Pace::pause_after(Index bytes, double step_seconds, double now, double stretch) {
  if (step_seconds <= 0) {
    due_ = earliest_ = now;
    return 0;
  }
  const double share = static_cast<double>(bytes) / std::max(moved_bytes_, 1.0);
  const double seconds =
      stretch * share * save_spread_seconds(shard_bytes_, moved_bytes_, step_seconds);
  due_ += seconds;
  earliest_ = std::max(earliest_, now - kLateWakingSeconds) + seconds / kCatchUpFactor;
  return std::max(std::max(due_, earliest_) - now, 0.0);
}

}  // namespace millrace::inline saving::storage
