// Giving back the room of *leftovers*: the copies that repairs have replaced. They stay as a last
// resort until their dataset has come to rest with all the protection that is asked of it. Those of
// a shard then go once each copy that its manifest names has been read and found sound.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// To be called in each round.
void tend_leftovers(Cluster& cluster);
// Whether some are about to be deleted.
bool is_clearing_leftovers(const Cluster& cluster);
// The worker reports each as lost. So if the order comes late, no record goes on counting on one.
std::vector<Listing> leftovers_on(const Cluster& cluster, const Worker& worker);

}  // namespace millrace::leader
