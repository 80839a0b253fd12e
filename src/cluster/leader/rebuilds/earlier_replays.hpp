// Opens the records of 0.3.0, which sent a job itself back to a fallback to compute lost data
// again. Such a job has saves and output on more than one line, and notes its steps as *legs*.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// For a job that is being loaded, after the workers and datasets. Gives it recipes, takes it
// forward to the latest save that it has shown, and leaves it its output once. It may be cut short
// by a crash and done again. Returns whether the job had gone back.
bool convert_earlier_replay(Cluster& cluster, const StoredState& stored, Job& job);

// For such a job, once it is loaded.
void end_earlier_replay(Cluster& cluster, Job& job);

}  // namespace millrace::leader
