// What a job's kept copy can give back. It is only a source: it never counts as protection.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// That place with its keys, if the cluster has a target and can reach the place.
std::optional<KeptPlace> way_to(const Cluster& cluster, const std::string& place);
std::vector<const Generation*> generations_in_reach(const Cluster& cluster, const Job& job);

// Those of them that should have that dataset, and are not known to lack it.
std::vector<const Generation*> generations_with(const Cluster& cluster, const Job& job,
                                                const DatasetId& id);
// The latest of those from which the fewest fetches of it have failed, or null.
const Generation* generation_with(const Cluster& cluster, const Job& job, const DatasetId& id);

// How many those are, or nothing if there is no such generation.
std::optional<Index> failed_fetches(const Cluster& cluster, const Job& job, const DatasetId& id);

// The job's datasets whose manifests every coordinator has lost, unless they have been given up.
std::vector<DatasetId> lost_manifests(const Cluster& cluster, const Job& job);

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

inline constexpr std::size_t kMostCopies = 8;  // at once

// As Generation::edition. Cheaper than edition_of, since it is asked of every job each second.
std::string kept_edition(const JobRecord& record);
// By writing a dataset again, or by giving up a generation whose save is damaged.
bool can_be_mended(const Cluster& cluster, const Job& job);

// A sentence, if the cluster keeps copies, and that of this job, which has stopped, falls short.
std::optional<std::string> lack_of_last_copy(const Cluster& cluster, const Job& job);
// Whether a copy would make up for some of that, and nothing is known to keep it from ending soon.
bool awaits_last_copy(const Cluster& cluster, const Job& job);

// For a job's status. Null if it has no copy that is thought to be sound.
Json kept_view(const Cluster& cluster, const Job& job);

// A sentence, or nothing if all is well.
std::optional<std::string> kept_trouble(const Cluster& cluster, const Job& job);

}  // namespace millrace::leader
