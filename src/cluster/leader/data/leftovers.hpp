// Giving back the room of *leftovers*: the copies that repairs have replaced. They stay as a last
// resort until their dataset has come to rest, and their shard has all the protection that is asked
// of it. They then go once each copy of it that the manifest names has been read and found sound.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// To be called in each round.
void tend_leftovers(Cluster& cluster);
// Whether some are about to be deleted.
bool is_clearing_leftovers(const Cluster& cluster);
// Whether it may have some that go within a minute or so.
bool is_about_to_free_room(const Cluster& cluster, const Dataset& dataset);
// The workers that have those, beside new copies of the same dataset.
std::set<NodeName> about_to_free_room(const Cluster& cluster);
// The worker reports each as lost. So if the order comes late, no record goes on counting on one.
std::vector<Listing> leftovers_on(const Cluster& cluster, const Worker& worker);

}  // namespace millrace::leader
