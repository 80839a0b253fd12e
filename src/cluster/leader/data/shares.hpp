// Keeps one job's output from filling the disks that all jobs need.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Why `job` may not go on, if what it keeps is about to outgrow its share of some worker's
// disk, or the coordinators have no room for its rows.
std::optional<std::string> outgrown_share(Cluster& cluster, Job& job);

}  // namespace millrace::leader
