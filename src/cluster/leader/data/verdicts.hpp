// What repairs and checks have found out about each copy, and which copies therefore count.
#pragma once

#include "cluster/leader/state/cluster.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {

// Whether a task on `runner` has no reason to expect silence from `node`.
bool may_call(const Cluster& cluster, const Worker& runner, const Worker& node);
// So many have failed to hear from its storage that the fault is its own.
bool is_silent(const Cluster& cluster, const Worker& worker);

// A copy counts if it is on one of `sites`, is not bad, and is not in doubt on a silent worker.
Holdings holdings_of(const Cluster& cluster, const Dataset& dataset, const ShardRecord& shard,
                     const Sites& sites);

// Whether a reader would find enough of those copies on workers that are not down.
bool is_within_reach(const Cluster& cluster, const Placement& placement);

// Ends the repair. Records each copy's verdict, and as much of its plan as has come true.
void take_verdicts(Cluster& cluster, Worker& runner, const RepairReport& report,
                   const Sites& sites);

}  // namespace millrace::leader
