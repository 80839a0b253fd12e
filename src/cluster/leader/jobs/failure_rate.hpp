// How often this cluster's machines cost a job its unsaved steps.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Counts the time for which jobs have been at risk.
void watch_for_failures(Cluster& cluster, double seconds);
// Call it before the attempt ends.
void count_failure(Cluster& cluster, const Job& job);

// To be expected by a job on so many machines.
double seconds_between_failures(const Cluster& cluster, Index machines);

}  // namespace millrace::leader
