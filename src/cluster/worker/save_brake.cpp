#include "cluster/worker/save_brake.hpp"

#include <algorithm>
#include <utility>

namespace millrace::inline worker {
namespace {

// Steps vary, so their mean must be well below twice the usual for all of them to be.
constexpr double kToleratedSlowdown = 1.45;
constexpr double kLongestStretch = 3;
// For one report. It brakes hard and lets go gently.
constexpr double kHardest = 1.6;
constexpr double kGentlest = 0.96;
constexpr double kQuietWeight = 0.1;
constexpr double kHiccup = 2;  // a longer quiet step counts as this many

}  // namespace

void SaveBrake::on_steps(double seconds, bool is_saving) {
  // These steps hold the solver's copy or the commit, which the pace does not change.
  if (std::exchange(was_saving_, is_saving) != is_saving) {
    // It lets go near a save's end, when the other machines have finished sending.
    if (reports_ > 0) stretch_ = std::exchange(stretch_sum_, 0) / std::exchange(reports_, 0);
    return;
  }
  if (quiet_seconds_ == 0) {
    if (!is_saving) quiet_seconds_ = seconds;
  } else if (is_saving) {
    const double excess = seconds / (kToleratedSlowdown * quiet_seconds_);
    stretch_ = std::clamp(stretch_ * std::clamp(excess, kGentlest, kHardest), 1.0, kLongestStretch);
    stretch_sum_ += stretch_;
    ++reports_;
  } else {
    quiet_seconds_ = std::min(quiet_seconds_, kHiccup * seconds);  // the first includes the start
    quiet_seconds_ += kQuietWeight * (std::min(seconds, kHiccup * quiet_seconds_) - quiet_seconds_);
  }
}

}  // namespace millrace::inline worker
