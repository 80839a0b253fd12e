// Holds a dataset in the state that it has just after a fault.
#pragma once

#include "leader/world.hpp"

namespace millrace::model {

// From now on every repair or check fails, of that dataset or else of all.
inline void fail_repairs(World& world, const std::optional<DatasetId>& only = {}) {
  world.watchers.emplace_back([&world, only](bool /*is_shown*/) {
    for (auto& [name, machine] : world.machines.all)
      for (auto& [id, repair] : machine.repairs)
        if (auto& [task, result] = repair; !only || task.dataset == *only)
          result = ProtectResult{task.dataset, task.record, "it fails", name};
  });
}

}  // namespace millrace::model
