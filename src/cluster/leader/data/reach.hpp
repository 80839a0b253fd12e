// Placements that leave out the holders which an owner has failed to reach.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

bool reaches_all(const Worker& owner, const Placement& placement);

// Otherwise as place_shards.
std::vector<Placement> place_within_reach(const Cluster& cluster, std::span<const NodeName> owners,
                                          const std::vector<StorageNode>& nodes,
                                          std::span<const StorageNode> others = {},
                                          const Stretch& stretch = {}, bool is_lean = false);

}  // namespace millrace::leader
