// Where a job's last hour went. Time for which it was queued, paused by its user or ended is no
// part of that hour.
#pragma once

#include <vector>

#include "base/json_fwd.hpp"

namespace millrace::leader {

// In seconds. What the parts leave of `all` is waiting.
struct TimeSpent {
  double all = 0;
  double computing = 0;  // new steps, by the median machine
  double saves = 0;
  double losses = 0;
  bool operator==(const TimeSpent&) const = default;
};
MILLRACE_HAS_JSON(TimeSpent);

// Stretches of a few minutes, the oldest first.
using LastHour = std::vector<TimeSpent>;

void add(LastHour& hour, const TimeSpent& more);

// As `status` gives it: the seconds, and shares of them that add up to 1. Null if there are none.
Json last_hour_view(const LastHour& hour);

}  // namespace millrace::leader
