// Who runs next, and where.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Gives free workers first to jobs that have just stopped, then to the queue by fair share, and
// what is left to running jobs that could use it.
void schedule(Cluster& cluster);

// A machine's return may be what a job that keeps failing was waiting for.
void retry_soon(Cluster& cluster);

// Asks for a round, unless the worker is one of many for which its job is waiting.
void note_idle(Cluster& cluster, const Worker& worker);

}  // namespace millrace::leader
