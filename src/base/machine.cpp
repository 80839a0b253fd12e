#include "base/machine.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/magic.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <string>
#include <thread>
#include <utility>

namespace millrace::inline base {
namespace {

// The same under every path that leads to it, as from inside and outside a container.
std::string identity_of(const Path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? fmt::format("{:x}-{:x}", status.st_dev, status.st_ino)
                                            : "";
}

// A namespace's inode is used again once it has ended, and its cookie (since Linux 5.14) is not.
std::string identity_of_network() {
  constexpr int kNamespaceCookie = 71;  // SO_NETNS_COOKIE, which older headers lack
  const Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  return ::getsockopt(socket.get(), SOL_SOCKET, kNamespaceCookie, &cookie, &size) == 0
             ? std::to_string(cookie)
             : identity_of("/proc/self/ns/net");
}

// Of the host's name and addresses. Machines that were resumed from one image of memory differ in
// nothing else.
std::string digest_of_names() {
  utsname system{};
  std::string names = ::uname(&system) == 0 ? system.nodename : "";
  if (ifaddrs* first = nullptr; ::getifaddrs(&first) == 0) {
    for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next)
      if (const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
          address != nullptr && address->sin_family == AF_INET)
        names += fmt::format(" {:x}", address->sin_addr.s_addr);
    ::freeifaddrs(first);
  }
  return fmt::format("{:x}", checksum(Bytes(names.begin(), names.end())));
}

Index physical_memory() { return ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE); }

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
    if (Index bytes = 0; std::ifstream(group / name) >> bytes) {
      quota.memory_bytes = std::min(quota.memory_bytes, bytes);
      const MemoryLimit limit{identity_of(group), bytes};
      if (std::ranges::count(quota.memory_limits, limit) == 0) quota.memory_limits.push_back(limit);
    }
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

std::optional<Index> address_space_limit() {
  rlim_t least = RLIM_INFINITY;
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA})
    if (rlimit limit{}; ::getrlimit(resource, &limit) == 0) least = std::min(least, limit.rlim_cur);
  return std::in_range<Index>(least) ? std::optional<Index>(least) : std::nullopt;
}

// Each thread maps a stack and scratch, and touches little of them. That was measured at 80 MB with
// 128 cells in y, and far less with few, so a small job is never kept out by the allowance.
std::optional<Index> memory_for_a_process(Index threads) {
  constexpr Index kBytesOfAThread = 128 << 20;
  const std::optional<Index> limit = address_space_limit();
  if (!limit) return std::nullopt;
  return std::max(*limit - (threads + 1) * kBytesOfAThread, *limit / 8);
}

std::string under_address_space_limit() {
  const std::optional<Index> limit = address_space_limit();
  return limit ? fmt::format(" under a limit of {:.1f} GB on the address space (ulimit -v or -d)",
                             static_cast<double>(*limit) / 1e9)
               : "";
}

Index available_memory() { return std::min(physical_memory(), read_quota().memory_bytes); }

Surroundings surroundings_of(const Path& folder) {
  Surroundings found{.network = identity_of_network() + ' ' + digest_of_names(),
                     .memory_limits = {{"", physical_memory()}}};
  std::ifstream("/proc/sys/kernel/random/boot_id") >> found.kernel;
  if (struct stat status{}; ::stat(folder.c_str(), &status) == 0)
    found.file_system = fmt::format("{:x}", status.st_dev);
  if (struct statfs system{}; ::statfs(folder.c_str(), &system) == 0)
    found.is_folder_in_memory = system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC;
  for (const MemoryLimit& limit : read_quota().memory_limits)
    if (limit.bytes < physical_memory()) found.memory_limits.push_back(limit);
  return found;
}

}  // namespace millrace::inline base
