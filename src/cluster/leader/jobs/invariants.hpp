// What must hold of a job's record each time that it is written. The checks take no time in
// proportion to the cluster, nor to the job's ranks.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// The first that `job.next` breaks, by itself or as the successor of `job.durable`.
std::optional<std::string_view> broken_invariant(const Cluster& cluster, const Job& job);

// Call before the job is written, with no batch in flight. If an invariant is broken, the job goes
// back to its durable record and fails, with that as its reason. Other jobs are not affected.
void halt_if_broken(Cluster& cluster, Job& job);

}  // namespace millrace::leader
