#include "solver/step_meter.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "base/quantile.hpp"
#include "solver/usage.hpp"

namespace millrace::inline solver {
namespace {

constexpr double kWindowSeconds = 3;
constexpr Index kWindowSteps = 3;
constexpr std::size_t kMostDurations = 1024;

}  // namespace

StepMeter::StepMeter(Team& team)
    : mesh_(team.mesh), phases_(team), idle_before_(idle_seconds_of_sole_core()) {
  durations_.reserve(kMostDurations);
  mesh_.take_seconds_sending();
}

void StepMeter::begin_step() {
  began_ = monotonic_seconds();
  waiting_before_ = mesh_.seconds_waiting();
  idle_work_before_ = mesh_.seconds_of_idle_work();
}

void StepMeter::end_step() {
  const double duration = monotonic_seconds() - began_;
  ++window_.steps;
  window_.seconds += duration;
  window_.waiting += mesh_.seconds_waiting() - waiting_before_;
  window_.idle_work += mesh_.seconds_of_idle_work() - idle_work_before_;
  if (durations_.size() < kMostDurations) durations_.push_back(duration);
}

void StepMeter::report(SolverStatus& status) {
  const bool full = window_.seconds >= kWindowSeconds && window_.steps >= kWindowSteps;
  if (window_.steps == 0 || (had_full_window_ && !full)) return;
  status.seconds_per_step = median(durations_);
  // Means, because a median is blind to a machine that is held up in bursts.
  const auto steps = static_cast<double>(window_.steps);
  // While the solver waits, its core may be moving its messages, or be taken by the host.
  const std::optional<double> idle = idle_seconds_of_sole_core();
  const double spare = idle && idle_before_
                           ? std::min(window_.waiting, *idle - *idle_before_ + window_.idle_work)
                           : window_.waiting;
  status.busy_seconds_per_step = (window_.seconds - spare) / steps;
  status.phases = {phases_.per_step(steps)};
  if (!full) return;
  phases_.reset();
  status.send_seconds_per_step = mesh_.take_seconds_sending() / steps;
  had_full_window_ = true;
  idle_before_ = idle;
  window_ = {};
  durations_.clear();
}

}  // namespace millrace::inline solver
