// When each job is copied to the target, and which of its generations stay.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Begins the copies that are due, and gives up those that are in a save's way.
void tend_copying(Cluster& cluster);

// For a new leader whose records may be a backup's. Known copies leave their places to the
// original.
void doubt_places(Cluster& cluster, Records records);

// Over which a worker spreads its reading back of one shard.
double seconds_to_read_back(const Cluster& cluster, const Job& job);

// Lets go of the datasets that the job's copy holds.
void end_copy(Cluster& cluster, const JobId& job);

// Ends it, and returns the answer to keep_report.
Json take_copy_report(Cluster& cluster, Job& job, const Json& report);

}  // namespace millrace::leader
