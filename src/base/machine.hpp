// How much of the machine this process may use.
#pragma once

#include <limits>
#include <optional>
#include <string>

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

// The bytes that each process may map, used or not, if `ulimit -v` or `ulimit -d` limits them.
std::optional<Index> address_space_limit();

// What that limit leaves for the arrays of a process with so many threads.
std::optional<Index> memory_for_a_process(Index threads);
// To follow the words for something that has failed. Empty if there is no such limit.
std::string under_address_space_limit();

// The machine's memory in bytes, or less if this process has a quota.
Index available_memory();

}  // namespace millrace::inline base
