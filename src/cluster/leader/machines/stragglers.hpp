// The machines that are named for holding a job back, and the finding of slow disks.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Looks for a disk that most of a committed save's shards had to wait for.
void measure_disks(Cluster& cluster, Job& job, const PendingSave& save);

struct Straggler {
  NodeName node;
  std::string resource;
  double slowdown = 1;
};

// The worst first, and disks last.
std::vector<Straggler> stragglers_of(const Job& job);

}  // namespace millrace::leader
