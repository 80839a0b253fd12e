// The members of Progress.
#include <algorithm>

#include "cluster/leader/state/records.hpp"

namespace millrace::leader {

std::vector<SavePoint> Progress::save_points() const {
  std::vector<SavePoint> points = fallbacks;
  points.push_back(last_save());
  return points;
}

std::optional<Break> Progress::break_after(Step step) const {
  const auto gap = std::find_if(breaks.rbegin(), breaks.rend(),
                                [&](const Break& each) { return each.saved_step == step; });
  return gap == breaks.rend() ? std::nullopt : std::optional(*gap);
}

Step Progress::goes_on_after(Step step) const {
  const std::optional<Break> next = break_after(step);
  return next ? next->step : step;
}

}  // namespace millrace::leader
