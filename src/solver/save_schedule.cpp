#include "solver/save_schedule.hpp"

#include <algorithm>

namespace millrace::inline solver {

bool SaveSchedule::take_request(const Directive& directive, double now) {
  if (unsettled_ && settled(directive)) {
    if (std::exchange(unsettled_, std::nullopt) == directive.saved && quiet_step_ > 0)
      timing_ = {now - began_, now - began_ - static_cast<double>(steps_) * quiet_step_,
                 directive.saved};
    quiet_since_ = now;
    steps_ = 0;
  }
  ++steps_;
  const std::optional<double> wanted = every_seconds_ ? every_seconds_ : directive.save_interval;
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

}  // namespace millrace::inline solver
