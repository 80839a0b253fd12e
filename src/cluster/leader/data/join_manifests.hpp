// A few workers keep the manifest of each joined dataset on their own disks. A leader whose records
// come from before the join needs it to get the parts back.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Sends it to those of its keepers that may lack it. Returns whether there were any.
bool spread_manifest(Cluster& cluster, const Dataset& joined);
bool is_manifest_spread(const Cluster& cluster, const Dataset& joined);

// Whether the leader has no manifest of that joined dataset, and that worker has yet to say that it
// has none either.
bool awaits_manifest(const Cluster& cluster, const DatasetId& id, const NodeName& worker);
// One that the worker has is committed, unkept, if it may hold missing records.
void ask_for_manifest(Cluster& cluster, const DatasetId& id, Worker& worker);

void take_manifest_report(Cluster& cluster, Worker& worker, const RepairReport& report);
void tend_join_manifests(Cluster& cluster);

}  // namespace millrace::leader
