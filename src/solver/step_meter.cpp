#include "solver/step_meter.hpp"

#include <algorithm>

#include "base/clock.hpp"

namespace millrace {
namespace {

constexpr double kWindowSeconds = 3;
constexpr Index kWindowSteps = 3;
constexpr std::size_t kMostDurations = 1024;

}  // namespace

StepMeter::StepMeter(Mesh& mesh) : mesh_(mesh) {
  durations_.reserve(kMostDurations);
  mesh.take_seconds_sending();
}

void StepMeter::begin_step() {
  began_ = monotonic_seconds();
  waiting_before_ = mesh_.seconds_waiting();
}

void StepMeter::end_step() {
  const double duration = monotonic_seconds() - began_;
  ++window_.steps;
  window_.seconds += duration;
  window_.waiting += mesh_.seconds_waiting() - waiting_before_;
  if (durations_.size() < kMostDurations) durations_.push_back(duration);
}

void StepMeter::report(SolverStatus& status) {
  const bool full = window_.seconds >= kWindowSeconds && window_.steps >= kWindowSteps;
  if (window_.steps == 0 || (had_full_window_ && !full)) return;
  const auto middle = durations_.begin() + std::ssize(durations_) / 2;
  std::nth_element(durations_.begin(), middle, durations_.end());
  status.seconds_per_step = *middle;
  // Means, because a median is blind to a machine that is held up in bursts.
  const auto steps = static_cast<double>(window_.steps);
  status.busy_seconds_per_step = (window_.seconds - window_.waiting) / steps;
  if (!full) return;
  status.send_seconds_per_step = mesh_.take_seconds_sending() / steps;
  had_full_window_ = true;
  window_ = {};
  durations_.clear();
}

}  // namespace millrace
