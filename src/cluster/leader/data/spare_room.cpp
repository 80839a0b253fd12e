#include "cluster/leader/data/spare_room.hpp"

#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

Index spare_bytes(const Cluster& cluster, const NodeName& name) {
  const Worker* const worker = find(cluster.workers, name);
  if (worker == nullptr) return 0;
  const Job* const job = worker->claim ? find(cluster.jobs, worker->claim->id.job) : nullptr;
  return (usable_bytes(*worker) - worker->stored_disk_bytes.value_or(0)) / 2 -
         (job != nullptr && job->run ? job->run->estimate.save_disk_bytes : 0);
}

}  // namespace

bool has_spare_room(const Cluster& cluster, const NodeName& worker) {
  return spare_bytes(cluster, worker) > 0;
}

Index racks_had(const Cluster& cluster, const JobId& job) {
  Index racks = 0;
  if (const Job* const found = find(cluster.jobs, job))
    for (const SavePoint& point : found->progress().save_points())
      if (point.protection) racks = std::max(racks, point.protection->racks);
  return racks;
}

Protection best_with_spare_room(const Cluster& cluster, std::span<const StorageNode> nodes,
                                Index had, Index cluster_size) {
  Protection best = best_protection(nodes, cluster_size);
  had = std::min(had, best.workers);
  const auto stays = [](const Worker& worker) { return !worker.record.drained; };
  if (best.racks == 0 || best.racks >= had ||
      best_protection(nodes_where(cluster, stays)).racks >= had)
    return best;
  std::vector<NodeName> cramped;
  for (const auto& [name, worker] : cluster.workers)
    if (!has_spare_room(cluster, name)) cramped.push_back(name);
  best.racks = std::clamp(racks_for_any_owner(nodes, cluster_size, had, cramped), best.racks, had);
  return best;
}

Stretch stretch_for(const Cluster& cluster, const Job& job, std::span<const StorageNode> nodes,
                    Index shard_bytes) {
  const Index had = racks_had(cluster, job.id);
  if (had <= 1) return {};
  return {std::min(had, best_with_spare_room(cluster, nodes, had, size_of(cluster)).racks),
          [&cluster, shard_bytes](const NodeName& name) {
            return static_cast<double>(spare_bytes(cluster, name)) /
                   static_cast<double>(std::max<Index>(shard_bytes, 1));
          }};
}

}  // namespace millrace::leader
