// What a job's kept copy can give back. It is only a source: it never counts as protection.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Those that lie in the present target, which is the only one that the cluster can reach.
std::vector<const Generation*> generations_in_reach(const Cluster& cluster, const Job& job);

// The latest in reach that should have that dataset and is not known to lack it, or null.
const Generation* generation_with(const Cluster& cluster, const Job& job, const DatasetId& id);

// The step of the earliest fallback or generation that a rebuild could begin at now,
Step earliest_source(const Cluster& cluster, const Job& job);
// and of any that one may ever begin at.
Step earliest_future_source(const Progress& progress);

// A job's records are not joined before the target has them. So with this many datasets of them
// that it lacks, a copy is due at once.
inline constexpr Index kMostUncopiedRecords = 128;
Index uncopied_records(const Cluster& cluster, const Job& job);
// False with no target, or if it has fallen so far behind that the datasets would swamp the leader.
bool joins_wait_for_target(const Cluster& cluster, const Job& job);

// For a job's status. Null if it has no copy that is thought to be sound.
Json kept_view(const Cluster& cluster, const Job& job);

// A sentence, or nothing if all is well.
std::optional<std::string> kept_trouble(const Cluster& cluster, const Job& job);

}  // namespace millrace::leader
