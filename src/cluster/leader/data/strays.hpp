// Copies that no manifest names: those that a repair has replaced, and those that were made after a
// backup of the records. The disks are the record of them, so none is ever forgotten.
#pragma once

#include "cluster/leader/state/cluster.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {

// Asks for its files if its inventory names the dataset. Returns whether an answer is awaited.
bool ask_for_listing(Cluster& cluster, const Dataset& dataset, Worker& worker);
// Asks all the workers.
void look_for_strays(Cluster& cluster, Dataset& dataset);
void take_listings(Cluster& cluster, Worker& worker, std::span<const Listing> listings);
std::vector<DatasetId> datasets_to_list(const Worker& worker);

// Former holders whose copies could make the dataset whole: those that are down, or else those
// whose files have yet to be listed and checked.
struct UnseenHolders {
  std::set<NodeName> down;
  std::set<NodeName> unchecked;
};
UnseenHolders unseen_holders(const Cluster& cluster, const Dataset& dataset);
// Whether it may be whole once all the listed workers are up.
bool may_return(const Cluster& cluster, const Dataset& dataset);

// The best placement of the shard's sound copies and the listed strays, on nodes that `may_hold`.
Placement with_strays(const Dataset& dataset, Rank rank, const Holdings& holdings,
                      const Sites& sites, const std::function<bool(const NodeName&)>& may_hold);

// For one that was not found sound. It is tried again after a while.
void pass_over_stray(const Cluster& cluster, Dataset& dataset, const ShardCopy& copy,
                     CopyKind kind);

}  // namespace millrace::leader
