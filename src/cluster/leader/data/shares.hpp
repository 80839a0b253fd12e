// Keeps one job's snapshots, planes and probes from filling the disks that all jobs save on.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Why `job` may not go on, if what it keeps is about to outgrow its share of some disk.
std::optional<std::string> outgrown_share(Cluster& cluster, Job& job);

}  // namespace millrace::leader
