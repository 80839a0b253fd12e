#include "solver/save_schedule.hpp"

#include <algorithm>

namespace millrace::inline solver {
namespace {

constexpr double kShareOfTime = 0.03;
constexpr double kShortestInterval = 10;
constexpr double kLongestInterval = 1800;
// These two hold until a save has been timed.
constexpr double kLongestFirstInterval = 60;
constexpr double kGuessedSecondsPerPoint = 0.5e-6;
constexpr std::size_t kSavesRemembered = 3;

double guess_interval(Index points) {
  const double cost = kGuessedSecondsPerPoint * static_cast<double>(points);
  return std::clamp(cost / kShareOfTime, kShortestInterval, kLongestFirstInterval);
}

}  // namespace

SaveSchedule::SaveSchedule(const CheckpointSettings& settings, Index points, bool rolled_back,
                           double now)
    : settings_(settings),
      first_interval_(rolled_back ? kShortestInterval : guess_interval(points)),
      began_(now) {}

bool SaveSchedule::take_request(const Directive& directive, double now) {
  if (!settled(directive)) return false;
  if (const auto step = std::exchange(unsettled_, std::nullopt); step == directive.saved) {
    commit_times_.push_back(now - began_);
    if (commit_times_.size() > kSavesRemembered) commit_times_.pop_front();
  }
  const std::optional<double> wanted = interval();
  if (requested_ || !wanted || now - began_ < *wanted) return false;
  requested_ = true;
  return true;
}

bool SaveSchedule::settled(const Directive& directive) const {
  return !unsettled_ || std::max(directive.saved, directive.abandoned) >= *unsettled_;
}

void SaveSchedule::on_save(Step step, double now) {
  unsettled_ = step;
  began_ = now;
  requested_ = false;
}

// A save cannot cost more than the time from its start to its commit. A change of leader can make
// that much longer, so the shortest recent one is the best bound.
std::optional<double> SaveSchedule::interval() const {
  if (settings_.every_seconds || settings_.every_steps) return settings_.every_seconds;
  if (commit_times_.empty()) return first_interval_;
  const double cost = *std::min_element(commit_times_.begin(), commit_times_.end());
  return std::clamp(cost / kShareOfTime, kShortestInterval, kLongestInterval);
}

}  // namespace millrace::inline solver
