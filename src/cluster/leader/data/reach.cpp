#include "cluster/leader/data/reach.hpp"

#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {

std::vector<Placement> place_within_reach(const Cluster& cluster, std::span<const NodeName> owners,
                                          const std::vector<StorageNode>& nodes,
                                          std::span<const StorageNode> others,
                                          const Stretch& stretch, bool is_lean) {
  const Index size = size_of(cluster);
  std::vector<Placement> placements = place_shards(owners, nodes, others, size, stretch, is_lean);
  for (Placement& placement : placements) {
    const Worker& owner = cluster.workers.at(placement.owner);
    if (!reaches_all(owner, placement))
      placement = place_shards({&owner.name(), 1}, within_reach(owner, nodes), others, size,
                               stretch, is_lean)
                      .front();
  }
  return placements;
}

bool reaches_all(const Worker& owner, const Placement& placement) {
  return std::ranges::none_of(placement.holders,
                              [&](const NodeName& name) { return owner.unreached.contains(name); });
}

}  // namespace millrace::leader
