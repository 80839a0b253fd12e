#include "cluster/leader/data/eviction.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/fallback.hpp"
#include "cluster/leader/data/leftovers.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "saving/copy.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr double kTurnSeconds = 2 * kDiskReportSeconds;  // for what has gone to show

using Freed = std::unordered_map<std::string, Index>;  // bytes, by disk

bool fits_without(Cluster& cluster, const Freed& freed, const std::function<bool()>& fits) {
  const auto credit = [&](Index sign) {
    for (auto& [name, worker] : cluster.workers)
      if (const Index* const bytes = find(freed, worker.disk()); bytes && worker.free_disk_bytes)
        *worker.free_disk_bytes += sign * *bytes;
  };
  credit(1);
  const bool would_fit = fits();
  credit(-1);
  return would_fit;
}

void add_files(Freed& bytes, const Cluster& cluster, const Dataset& dataset) {
  for (const ShardRecord& shard : dataset.next.manifest.shards)
    for (const NodeName& node : nodes_of(shard.placement))
      if (const Worker* const worker = find(cluster.workers, node)) {
        const Index data = copy_on(shard.placement, node).value().data_fragments;
        bytes[worker->disk()] +=
            Copy::whole(dataset.id(), shard).fragment_copy(data, 0).file_bytes();
      }
}

void evict_fallbacks(Cluster& cluster, const std::function<bool()>& fits) {
  Freed freed;
  std::vector<std::pair<Job*, SavePoint>> chosen;
  for (Job* const job : users_jobs(cluster))
    for (const SavePoint& fallback : job->progress().fallbacks) {
      const Dataset* const dataset =
          fallback.save ? find_committed(cluster, *fallback.save) : nullptr;
      if (dataset == nullptr || !is_only_in_reserve(cluster, *dataset) ||
          is_held(cluster, *dataset) || !is_only_for_further_racks(cluster, *job, fallback))
        continue;
      add_files(freed, cluster, *dataset);
      chosen.emplace_back(job, fallback);
      if (!fits_without(cluster, freed, fits)) continue;
      for (const auto& [owner, point] : chosen) give_up_for_room(cluster, *owner, point);
      return;
    }
}

}  // namespace

void make_room(Cluster& cluster, const std::function<bool()>& fits) {
  if (cluster.now < cluster.room_wanted_until - kTurnSeconds) return;
  Freed stored;
  for (const auto& [name, worker] : cluster.workers)
    stored[worker.disk()] += worker.stored_disk_bytes.value_or(0);
  if (!fits_without(cluster, stored, fits) || fits()) return;
  const bool is_first_turn = cluster.room_wanted_until < cluster.now;
  cluster.room_wanted_until = cluster.now + 2 * kTurnSeconds;
  if (is_first_turn)
    for (auto& [id, dataset] : cluster.datasets) dataset.clearing.reset();
  else if (!is_clearing_leftovers(cluster))
    evict_fallbacks(cluster, fits);
}

}  // namespace millrace::leader
