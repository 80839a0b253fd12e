// What the system has counted for this process, and for its machine.
#pragma once

#include <optional>

#include "base/json_fwd.hpp"
#include "base/numbers.hpp"

namespace millrace::inline solver {

struct ResourceUsage {
  // Of all this process's threads.
  double user_seconds = 0;
  double kernel_seconds = 0;
  double page_faults = 0;
  double context_switches = 0;
  // Of all the machine's cores. They show what the process is not charged for, such as a tunnel.
  double machine_busy_seconds = 0;
  double machine_stolen_seconds = 0;  // by the host of a virtual machine

  static ResourceUsage so_far();
  ResourceUsage mean_since(const ResourceUsage& before, double rounds) const;

  double processor_seconds() const { return user_seconds + kernel_seconds; }
};

Index peak_memory_bytes();
// The bytes that this process could take besides, by its own limits and its machine's.
Index free_memory();

// Since the machine started; nothing if this process may run on more than one core.
std::optional<double> idle_seconds_of_sole_core();

MILLRACE_HAS_JSON(ResourceUsage);

}  // namespace millrace::inline solver
