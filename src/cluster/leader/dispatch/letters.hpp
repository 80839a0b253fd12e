// What the leader wants of each worker by itself.
#pragma once

#include "cluster/leader/state/cluster.hpp"
#include "cluster/protocol/tree.hpp"

namespace millrace::leader {

// The job in which it has a rank, is about to get one, or had one that is kept for it. Or null.
const Job* job_served(const Cluster& cluster, const Worker& worker);
// The job for which it should keep a solver ready, or null.
const Job* job_to_rehearse(const Cluster& cluster, const Worker& worker);

// With nothing that depends on a sheet or on the tree.
Letter bare_letter(const Cluster& cluster, const Worker& worker);

// For every rank of a job whose durable record is live, and the whole of it for rank 0.
Directive common_directive(const Job& job);
Directive first_ranks_directive(const Cluster& cluster, const Job& job);
// Without successors if none is planned.
Takeover takeover_of(const AttemptRecord& attempt);

}  // namespace millrace::leader
