// The room that each worker is to hold for the next saves of running jobs. journal/floor.md gives
// the reasoning.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Sets each worker's `floor_bytes` and `floors_beside`.
void update_floors(Cluster& cluster);
// So that the orders which give a worker a rank have its floor too.
inline void hurry_floors(Cluster& cluster) { cluster.floors_counted_at = kLongAgo; }

// For the status of a running job, if some of its workers have only their floors.
std::optional<std::string> warning_of_full_disks(const Job& job);

enum class FloorState { unknown, held, lacking };
// Whether a worker that is to take a rank of `job` holds the room for that rank's next save.
FloorState floor_for_a_rank(const Job& job, const Worker& worker);

}  // namespace millrace::leader
