// How safe data must be. Saves, fallbacks, repairs, joins, drains and removals all ask here. The
// answer follows from the roster and from what the data has survived, and never from free room.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// The most that a save which the job keeps, or has given up for room, has survived.
Index racks_had(const Job& job);
// That of its job, unless it survives more by itself.
Index racks_had(const Cluster& cluster, const Dataset& dataset);

// What even shares on the listed workers give, apart from those that are drained, and from
// `absent`. Data that has `had` more racks keeps as many as any code could give it. Drained workers
// count for those while they are up.
Protection goal_of(const Cluster& cluster, Index had, const Worker* absent = nullptr);
// For its saves. A drained worker also counts in full while it is up and holds the last one.
Protection goal_of(const Cluster& cluster, const Job& job);

// Of the protection that data has now, so much is never given up.
inline Protection most_that_is_kept(const Protection& goal) {
  return strongest(goal, kFullProtection);
}

// How much of a goal new copies on `nodes` are to give. They take more than even shares only if
// those would fall short of it with every listed worker back.
Protection aim_on(const Cluster& cluster, std::span<const StorageNode> nodes,
                  const Protection& goal);

// Whether the worker's drain waits for the job to regain the racks that it has given up for room.
bool owes_racks_to(const Cluster& cluster, const Job& job, const Worker& worker);

// A sentence, if some of the job's data is short of its goal for lack of room.
std::optional<std::string> lack_of_room(const Cluster& cluster, const Job& job);

}  // namespace millrace::leader
