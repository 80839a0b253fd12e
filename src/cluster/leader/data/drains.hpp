// When a worker that is drained can be turned off.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Whether one of its repairs takes a copy off a disk that is about to go.
bool has_copies_to_rescue(const Cluster& cluster, const Worker& worker);

// No job may take an upload that has lost a slab, and its client is told to send that slab again.
// So what a node has of it is of no use.
bool holds_only_lost_slabs(const Cluster& cluster, const Dataset& dataset, const NodeName& node);

// Whether it has a rank or a copy that counts, or is being sent one.
bool is_in_use(const Cluster& cluster, const Worker& worker);

// A sentence, if it is being drained and its data is lost, or others cannot protect it as well, or
// its disk is about to go.
std::optional<std::string> why_still_draining(const Cluster& cluster, const Worker& worker);

}  // namespace millrace::leader
