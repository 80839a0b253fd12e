// When a worker may leave the roster.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Why a worker must stay on the roster, if it must.
std::optional<std::string> reason_to_keep(const Cluster& cluster, const Worker& worker);
// If it does return, it is a new worker.
void forget_worker(Cluster& cluster, const NodeName& name);
// Forgets those that have been down for a week, unless they were drained for repair, or their going
// could cost a save. The whole cluster may have been off for that week. One that took its disk with
// it goes after ten minutes.
void forget_dead_workers(Cluster& cluster);

}  // namespace millrace::leader
