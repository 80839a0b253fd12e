// Each save of a job with planes or probes adds a dataset. While the job runs, workers join these
// in the background, so that their number grows only as the logarithm of the saves'.
//
// A joined dataset is first committed without being kept, and is repaired like any other. It takes
// its parts' place together with a save, once it is as safe as they are. So whatever lists a job's
// data by its save, such as a pack in parts, never sees the change.
// If the cluster keeps copies, it must also have been written to the target, unless that has
// fallen far behind.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Begins, drives and gives up joins, and lets go of the parts of those that are done. Also tends
// their manifests on the workers, and any splits.
void tend_joins(Cluster& cluster);

// False if the report is of a repair.
bool take_join_report(Cluster& cluster, Worker& worker, const RepairReport& report);

// For a job that is committing a save.
void adopt_join(Cluster& cluster, Job& job);

}  // namespace millrace::leader
