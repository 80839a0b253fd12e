// Making joined records again. No solver can write them, so a rebuild keeps the records of its own
// saves over their span, as *pieces*. The workers then write the lost shards from those, under the
// old id and only if they have the old checksums.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// The step of the save after which they begin.
Step joined_after(const Cluster& cluster, const Dataset& joined);

// The step after which their next piece begins. It is their own once they have them all.
Step pieces_reach(const Cluster& cluster, const Dataset& joined);

// For a save that the rebuild is about to go on from. `made` is that, and then any records.
void take_piece(Cluster& cluster, Job& rebuild, const std::vector<DatasetRecord>& made);

// To be called in each round, between tend_rebuilds and tend_splits.
void tend_rejoining(Cluster& cluster, Job& rebuild);

}  // namespace millrace::leader
