// How much of the machine this process may use.
#pragma once

#include <limits>

#include "base/file.hpp"
#include "base/numbers.hpp"

namespace millrace::inline base {

// The least limits of a process's control group and those above it, as a container, a systemd unit
// or a batch system sets them.
struct Quota {
  double cores = std::numeric_limits<double>::infinity();
  Index memory_bytes = std::numeric_limits<Index>::max();
};

// `membership` names the process's groups, and `root` is where groups are mounted.
Quota read_quota(const Path& membership = "/proc/self/cgroup", const Path& root = "/sys/fs/cgroup");

// The processors that this process may run on, or fewer if it has a quota. Threads beyond that
// would only be stopped in the middle of their tasks.
int available_cores();

// The machine's memory in bytes, or less if this process has a quota.
Index available_memory();

}  // namespace millrace::inline base
