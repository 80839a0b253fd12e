// Finding the machines that hold a job back.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Compares the ranks of a live job. Call it about once a second.
void measure_speeds(Cluster& cluster, Job& job);

// Looks for a disk that most of a committed save's shards had to wait for.
void measure_disks(Cluster& cluster, Job& job, const PendingSave& save);

// Those that have been slow for long enough to name, the worst first.
std::vector<Straggler> stragglers_of(const Cluster& cluster, const Job& job);

// Whether it held a job back, not so long ago that it deserves another try.
bool is_slow(const Cluster& cluster, const Worker& worker);

// A step's seconds, with the delays that its median hides.
double mean_step_seconds(const Job& job);

}  // namespace millrace::leader
