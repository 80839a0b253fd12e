// The one rule for protection that costs room. Data is placed in even shares, and survives as many
// racks as those do. A worker holds more only so that a job keeps the protection that it has had,
// and only in *spare* room: that which leaves its disk less than half full.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// After the next save of the job that it computes for.
bool has_spare_room(const Cluster& cluster, const NodeName& worker);

// The most that a save which the job keeps has survived. 0 if there is no such job.
Index racks_had(const Cluster& cluster, const JobId& job);

// What `nodes` can give to the data of a job that has `had` so many racks. Nothing is stretched for
// racks that even shares will give again, once the workers that are down or full have returned.
Protection best_with_spare_room(const Cluster& cluster, std::span<const StorageNode> nodes,
                                Index had, Index cluster_size = 0);
// What brings a job's new shards on `nodes` up to that, if each may come to `shard_bytes`.
Stretch stretch_for(const Cluster& cluster, const Job& job, std::span<const StorageNode> nodes,
                    Index shard_bytes);

}  // namespace millrace::leader
