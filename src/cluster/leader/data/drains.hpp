// When a worker that is drained can be turned off.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Whether one of its repairs takes a copy off a disk that is about to go.
bool has_copies_to_rescue(const Cluster& cluster, const Worker& worker);

// Whether it has a rank or a task, or any dataset or save needs it.
bool is_in_use(const Cluster& cluster, const Worker& worker);

// A sentence, if it is being drained and its data is lost, or others cannot protect it as well, or
// its disk is about to go.
std::optional<std::string> why_still_draining(const Cluster& cluster, const Worker& worker);

}  // namespace millrace::leader
