#include "cluster/leader/archived.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/events.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {

void ArchivedSince::hear(const Cluster& cluster, const Heartbeat& heartbeat) {
  const NodeName& name = heartbeat.info.name;
  if (!heartbeat.inventory || !heard_.emplace(name, heartbeat.info.disk_id).second) return;
  const std::set<DatasetId> held(heartbeat.inventory->begin(), heartbeat.inventory->end());
  const Worker* const known = find(cluster.workers, name);
  const bool has_its_disk = known != nullptr && known->info().disk_id == heartbeat.info.disk_id;
  for (const auto& [id, dataset] : cluster.datasets) {
    if (!dataset.next.kept) continue;
    const bool is_named = has_its_disk && dataset.nodes.contains(name);
    if (held.contains(id) && !is_named) moved_.insert(id);
    if (!held.contains(id) && is_named) has_news_ |= deleted_by_[id].insert(name).second;
  }
}

// Only what can no longer be read goes, so files that have vanished from a few disks cost nothing.
bool ArchivedSince::was_deleted(const Dataset& dataset) const {
  const Manifest& manifest = dataset.next.manifest;
  const std::set<NodeName>* const deleters = find(deleted_by_, manifest.id);
  if (deleters == nullptr || moved_.contains(manifest.id)) return false;
  return std::ranges::any_of(manifest.shards, [&](const ShardRecord& shard) {
    return !is_readable(shard.placement,
                        [&](const NodeName& node) { return !deleters->contains(node); });
  });
}

void ArchivedSince::give_up(Cluster& cluster) {
  if (!std::exchange(has_news_, false)) return;
  for (auto& [job_id, job] : cluster.jobs) {
    for (const DatasetKind kind : {DatasetKind::save, DatasetKind::records}) {
      for (const DatasetId& id : kept_datasets(cluster, job_id, kind)) {
        Dataset& dataset = cluster.datasets.at(id);
        if (!was_deleted(dataset)) {
          if (kind == DatasetKind::records) break;  // or their series would have a gap
          continue;
        }
        dataset.next.kept = false;
        cluster.touch(id);
        cluster.loose.insert(id);
        tell(cluster, job, "save",
             fmt::format("The workers have deleted its {} step {} since the records were copied, "
                         "as after `archive`.",
                         kind == DatasetKind::save ? "snapshot at" : "planes and probes before",
                         id.step));
      }
    }
  }
}

}  // namespace millrace::leader
