// Keeps a job's snapshots, planes, probes and rows from filling the disks that all jobs need.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Why `job` may not go on, if what it keeps is about to outgrow its share of some disk.
std::optional<std::string> outgrown_share(Cluster& cluster, Job& job);

// Of one copy of the records that a rank of a running job may add to its next save.
double records_of_a_rank(const Job& job);

// Jobs stop while the coordinators still have room to commit their saves, and to delete old jobs.
void take_room_for_records(Cluster& cluster, const std::string& coordinator, Index bytes);

}  // namespace millrace::leader
