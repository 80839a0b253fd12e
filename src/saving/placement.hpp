// Where fragments go, and what losses that survives. Pure functions.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "saving/dataset.hpp"

namespace millrace {

struct StorageNode {
  NodeName name;
  std::string rack;
};

// One placement for each owner, with holders spread evenly over `nodes` and outside the owner's
// rack: 8 + 2 fragments, or the most protection that so few nodes allow.
std::vector<Placement> place_shards(std::span<const NodeName> owners,
                                    std::span<const StorageNode> nodes);

// `placement` with each copy on a node that is not in `nodes` given to one that is. `salt` spreads
// different shards' choices. A fragment with nowhere to go keeps its old holder.
Placement replace_lost(const Placement& placement, std::span<const StorageNode> nodes, Index salt);

bool is_readable(const Placement& placement, const std::function<bool(const NodeName&)>& is_up);

// The least over all the shards, counting only copies on `nodes`.
struct Protection {
  Index workers = 0;  // any this many can be lost; -1 if a shard is already unreadable
  bool rack = false;  // any one rack can be lost
};
Protection protection_of(std::span<const Placement> placements, std::span<const StorageNode> nodes);

}  // namespace millrace
