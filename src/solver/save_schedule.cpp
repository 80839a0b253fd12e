#include "solver/save_schedule.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::inline solver {
namespace {

// Of the job's time. Only frequent failures make saves take more than the most. Below the least,
// rarer saves gain too little to be worth older results.
constexpr double kMostShare = 0.025;
constexpr double kLeastShare = 0.005;
constexpr double kShortestInterval = 10;
constexpr double kLongestInterval = 1800;
// These two hold until a save has been timed.
constexpr double kLongestFirstInterval = 60;
constexpr double kGuessedSecondsPerPoint = 0.5e-6;
constexpr std::size_t kSavesRemembered = 8;
// Of the time to commit: what a save is taken to cost before that is measured, and at the least.
constexpr double kPresumedLoss = 0.25;
constexpr double kLeastLoss = 0.05;

double guess_interval(Index points) {
  const double cost = kGuessedSecondsPerPoint * static_cast<double>(points);
  return std::clamp(cost / kMostShare, kShortestInterval, kLongestFirstInterval);
}

}  // namespace

SaveSchedule::SaveSchedule(const CheckpointSettings& settings, Index points, bool rolled_back,
                           double now)
    : settings_(settings),
      guessed_interval_(guess_interval(points)),
      first_interval_(rolled_back ? kShortestInterval : guessed_interval_),
      began_(now),
      quiet_since_(now) {}

bool SaveSchedule::take_request(const Directive& directive, double now) {
  if (timings_.empty()) timings_ = directive.save_timings;
  if (unsettled_ && settled(directive)) {
    if (std::exchange(unsettled_, std::nullopt) == directive.saved) {
      timings_.push_back({now - began_, now - began_ - static_cast<double>(steps_) * quiet_step_});
      if (timings_.size() > kSavesRemembered) timings_.erase(timings_.begin());
      has_timed_a_save_ = true;
    }
    quiet_since_ = now;
    steps_ = 0;
  }
  ++steps_;
  const std::optional<double> wanted = interval(directive);
  if (unsettled_ || requested_ || !wanted || now - began_ < *wanted) return false;
  requested_ = true;
  return true;
}

bool SaveSchedule::settled(const Directive& directive) const {
  return !unsettled_ || std::max(directive.saved, directive.abandoned) >= *unsettled_;
}

void SaveSchedule::on_save(Step step, double now) {
  if (!unsettled_ && steps_ > 0) quiet_step_ = (now - quiet_since_) / static_cast<double>(steps_);
  steps_ = 0;
  unsettled_ = step;
  began_ = now;
  requested_ = false;
}

// One measurement is noisy, so this is a mean, in which a presumption counts as one more. A save
// cannot cost more than its time to commit. A change of leader can make that much longer, so the
// shortest recent one is the best bound.
double SaveSchedule::cost() const {
  const double most = std::ranges::min(timings_, {}, &SaveTiming::to_commit).to_commit;
  double sum = 0;
  for (const SaveTiming& timing : timings_) sum += std::clamp(timing.lost, -most, most);
  const auto count = static_cast<double>(timings_.size());
  const double presumed = std::max(kPresumedLoss * most, sum / count);
  return std::max((sum + presumed) / (count + 1), kLeastLoss * most);
}

// Saves cost `cost / interval` of the time, and failures `interval / 2` each. Their sum is least at
// the interval below (Young, 1974).
std::optional<double> SaveSchedule::interval(const Directive& directive) const {
  if (settings_.every_seconds || settings_.every_steps) return settings_.every_seconds;
  if (!has_timed_a_save_) return first_interval_;
  const double seconds = cost();
  const double best =
      std::sqrt(2 * seconds * directive.seconds_between_failures.value_or(INFINITY));
  const double longest = std::clamp(kLongestInterval, seconds / kMostShare, seconds / kLeastShare);
  const double wanted = std::max(std::min(best, longest), kShortestInterval);
  // One timing cannot tell a dear save from one that met an outage, and only another save can
  // correct it. So each may do no more than double the interval, until there are enough.
  if (timings_.size() == kSavesRemembered) return wanted;
  return std::min(wanted, std::ldexp(guessed_interval_, static_cast<int>(timings_.size())));
}

}  // namespace millrace::inline solver
