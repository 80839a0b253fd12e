#include "base/machine.hpp"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <string>
#include <thread>

namespace millrace::inline base {
namespace {

// Both versions of control groups. A file that is absent, or says "max" or -1, sets no limit.
void apply_limits(const Path& group, Quota& quota) {
  const auto limit_cores = [&](std::istream& share, std::istream& period) {
    double allowed = 0;
    double length = 0;
    if (share >> allowed && period >> length && allowed > 0)
      quota.cores = std::min(quota.cores, allowed / length);
  };
  std::ifstream both(group / "cpu.max");
  limit_cores(both, both);
  std::ifstream share(group / "cpu.cfs_quota_us");
  std::ifstream period(group / "cpu.cfs_period_us");
  limit_cores(share, period);

  for (const char* name : {"memory.max", "memory.limit_in_bytes"})
    if (Index bytes = 0; std::ifstream(group / name) >> bytes)
      quota.memory_bytes = std::min(quota.memory_bytes, bytes);
}

}  // namespace

Quota read_quota(const Path& membership, const Path& root) {
  Quota quota;
  std::ifstream groups(membership);
  // Each line is NUMBER:CONTROLLERS:PATH. Version 1 mounts each list of controllers in its own
  // folder, and version 2 leaves the list empty.
  for (std::string number, controllers, path; std::getline(groups, number, ':') &&
                                              std::getline(groups, controllers, ':') &&
                                              std::getline(groups, path);) {
    Path group = root / controllers;
    for (const Path& part : Path(path)) apply_limits(group /= part.relative_path(), quota);
  }
  return quota;
}

int available_cores() {
  cpu_set_t allowed;
  const int cores = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0
                        ? CPU_COUNT(&allowed)
                        : static_cast<int>(std::thread::hardware_concurrency());
  return static_cast<int>(std::max(std::min<double>(cores, std::ceil(read_quota().cores)), 1.0));
}

Index available_memory() {
  return std::min<Index>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE),
                         read_quota().memory_bytes);
}

}  // namespace millrace::inline base
