// How well a committed dataset is protected. Only the shards that have a copy in question, or on a
// worker that is away, are looked at one by one.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

struct Survey {
  std::set<Rank> troubled;  // those shards
  Protection shown;         // by the copies that count, on workers that are not down
  Protection of_intact;     // the least over the shards that are intact
};

// `away` are the workers that are down or drained.
Survey survey_of(const Cluster& cluster, Dataset& dataset, std::span<const NodeName> away);

// Whether each of its places has a copy that is not bad, on a worker that is not away.
bool is_intact(const Cluster& cluster, const DatasetRecord& record, const ShardRecord& shard);

}  // namespace millrace::leader
