// When a worker that is being drained can be turned off.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Whether it has a rank or a copy that counts, or is being sent one.
bool is_in_use(const Cluster& cluster, const Worker& worker);

// A sentence, if it is being drained and the other workers cannot protect its data as well.
std::optional<std::string> why_still_draining(const Cluster& cluster, const Worker& worker);

}  // namespace millrace::leader
