// A lost dataset is repaired by computing it again from an earlier save. That is done by a
// *rebuild*: a job of the leader's own, which logs no rows and takes no orders. Its solvers write
// the lost shards under their first ids, and only with their first checksums. So the record of the
// job that it serves does not change, and a saved step never gets other bits.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Starts and ends rebuilds, and brings each job's Loss up to date. To be called every second or so.
void tend_rebuilds(Cluster& cluster);

// For a rebuild that has no attempt. Returns false, and shows why, if it has nothing to do for now.
bool take_next_task(Cluster& cluster, Job& rebuild);

// Commits what a rebuild has saved at one step: a save, and perhaps records.
void take_rebuilt(Cluster& cluster, Job& rebuild, std::vector<DatasetRecord> made, bool is_last);

// What can be done about a save that cannot be read, to add to a sentence. It may be empty.
std::string prospect_of(const Cluster& cluster, const DatasetId& save);

// Whether a rebuild, a fetch, a split or a repair is about to give that dataset back, if it is
// lost. The leader need not have noticed the loss yet.
bool may_be_made_again(const Cluster& cluster, const DatasetId& id);
// To add to a sentence that says that it cannot be read. Empty unless it is output.
std::string way_to_do_without(const Cluster& cluster, const DatasetId& id);

}  // namespace millrace::leader
