// Which machine this process is on, and how much of it the process may use.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/file.hpp"
#include "base/numbers.hpp"

namespace millrace::inline base {

// It holds for the sum of all processes on the machine that name the same `group`.
struct MemoryLimit {
  std::string group;  // empty for the machine itself
  Index bytes = 0;
  bool operator==(const MemoryLimit&) const = default;
};

// The least limits of a process's control group and those above it, as a container, a systemd unit
// or a batch system sets them.
struct Quota {
  double cores = std::numeric_limits<double>::infinity();
  Index memory_bytes = std::numeric_limits<Index>::max();
  std::vector<MemoryLimit> memory_limits;  // of each group that has one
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

// What a process may have in common with others. A name is empty if the system does not tell it.
struct Surroundings {
  std::string kernel;       // the same in all containers of a machine, until it boots again
  std::string network;      // its network namespace, within that kernel
  std::string file_system;  // of its folder, within that kernel
  bool is_folder_in_memory = false;
  std::vector<MemoryLimit> memory_limits;  // the machine's, and any tighter ones
  bool operator==(const Surroundings&) const = default;
};
Surroundings surroundings_of(const Path& folder);

}  // namespace millrace::inline base
