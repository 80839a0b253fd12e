// Deciding where a running job's shards go.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Brings the placements of a live job's new shards up to date with Cluster::storage.
void place_saves(Cluster& cluster, Job& job);

}  // namespace millrace::leader
