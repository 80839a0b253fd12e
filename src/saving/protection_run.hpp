// Carrying out one ProtectTask.
#pragma once

#include <atomic>
#include <limits>
#include <stop_token>
#include <vector>

#include "saving/keeper.hpp"

namespace millrace::inline saving::storage {

// The latest Foreground, which tasks read as they go.
struct SharedForeground {
  std::atomic<double> step_seconds = 0;
  std::atomic<bool> is_moving_state = false;
  std::atomic<double> stretch = 1;
};

// The node on which a task runs.
struct Home {
  NodeName name;
  Path folder;
  ClusterKey key;
  const SharedForeground& foreground;
};

// The time by which a task will have moved on, unless its own disk hangs.
using Deadline = std::atomic<double>;
inline constexpr double kNoDeadline = std::numeric_limits<double>::infinity();

// Calls off a task, or only its dealings with some of the holders in its placement.
struct TaskStops {
  std::stop_source whole;
  std::vector<std::stop_source> holders;
};

// It reports every failure in the result. One holder's failure does not keep the others from their
// fragments, so a second try has less to do.
ProtectResult run_protection(const Home& home, const ProtectTask& task, const TaskStops& stops,
                             Deadline& deadline);

}  // namespace millrace::inline saving::storage
