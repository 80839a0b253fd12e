// Having workers write a dataset of records from others, shard by shard: for a join or a split.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// The largest shard that the worker can own, with its share of the others' fragments.
Index room_for_a_shard(const Worker& worker);

// For writing all the shards of a dataset again.
Rewrite rewrite_of(const Cluster& cluster, const Manifest& manifest);

// `contents` gives the `record` and the `parts` of the task for the shard with that number. False
// if the dataset cannot be made.
bool begin_shards(Cluster& cluster, const Job& job, Rewrite& rewrite,
                  const std::function<ProtectTask(Index)>& contents);
void take_rewritten_shard(Cluster& cluster, Rewrite& rewrite, Worker& worker,
                          const RepairReport& report);
// Its record, once every shard is made. The rewrite is then spent.
std::optional<DatasetRecord> take_if_made(const Cluster& cluster, Rewrite& rewrite);

// Those whose owners are down, hung or drained are to begin again.
void call_off_lost_tasks(Cluster& cluster, Rewrite& rewrite);
void call_off(Cluster& cluster, const Rewrite& rewrite);

}  // namespace millrace::leader
