#include "solver/usage.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "base/json.hpp"
#include "base/machine.hpp"

namespace millrace::inline solver {
namespace {

// A line of /proc/stat.
enum Ticks { kUser, kNice, kSystem, kIdle, kDiskWait, kInterrupts, kSoftInterrupts, kStolen, kAll };

// In seconds, from the line that begins with `name`.
std::optional<std::array<double, kAll>> read_times(const std::string& name) {
  std::ifstream file("/proc/stat");
  for (std::string label; file >> label && label != name;)
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  std::array<double, kAll> times{};
  for (double& time : times) {
    if (!(file >> time)) return std::nullopt;
    time /= static_cast<double>(::sysconf(_SC_CLK_TCK));
  }
  return times;
}

rusage own_usage() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage;
}

double seconds_of(timeval time) {
  return static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_usec);
}

}  // namespace

ResourceUsage ResourceUsage::so_far() {
  const auto times = read_times("cpu").value_or(std::array<double, kAll>{});
  const double busy =
      times[kUser] + times[kNice] + times[kSystem] + times[kInterrupts] + times[kSoftInterrupts];

  const rusage own = own_usage();
  return {.user_seconds = seconds_of(own.ru_utime),
          .kernel_seconds = seconds_of(own.ru_stime),
          .page_faults = static_cast<double>(own.ru_minflt + own.ru_majflt),
          .context_switches = static_cast<double>(own.ru_nvcsw + own.ru_nivcsw),
          .machine_busy_seconds = busy,
          .machine_stolen_seconds = times[kStolen]};
}

ResourceUsage ResourceUsage::mean_since(const ResourceUsage& before, double rounds) const {
  ResourceUsage mean;
  for (const auto figure :
       {&ResourceUsage::user_seconds, &ResourceUsage::kernel_seconds, &ResourceUsage::page_faults,
        &ResourceUsage::context_switches, &ResourceUsage::machine_busy_seconds,
        &ResourceUsage::machine_stolen_seconds})
    mean.*figure = (this->*figure - before.*figure) / rounds;
  return mean;
}

Index peak_memory_bytes() { return own_usage().ru_maxrss * Index{1024}; }

Index free_memory() {
  Index mapped_pages = 0, resident_pages = 0, kilobytes = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  std::ifstream machine("/proc/meminfo");
  for (std::string label; machine >> label >> kilobytes && label != "MemAvailable:";)
    machine.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  const Index page = ::sysconf(_SC_PAGESIZE);
  const Index unmapped =
      address_space_limit().value_or(std::numeric_limits<Index>::max()) - mapped_pages * page;
  return std::max<Index>(
      std::min({kilobytes * 1024, available_memory() - resident_pages * page, unmapped}), 0);
}

std::optional<double> idle_seconds_of_sole_core() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0 || CPU_COUNT(&allowed) != 1)
    return std::nullopt;
  const auto times = read_times(fmt::format("cpu{}", ::sched_getcpu()));
  if (!times) return std::nullopt;
  // Work of low priority gives way, unless this process has low priority too.
  const double yielding = ::getpriority(PRIO_PROCESS, 0) <= 0 ? (*times)[kNice] : 0;
  return (*times)[kIdle] + (*times)[kDiskWait] + yielding;
}

MILLRACE_JSON(ResourceUsage, user_seconds, kernel_seconds, page_faults, context_switches,
              machine_busy_seconds, machine_stolen_seconds)

}  // namespace millrace::inline solver
