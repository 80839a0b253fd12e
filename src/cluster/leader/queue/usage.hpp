// Charges users for the machine time of their jobs.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// For `seconds` that have just passed.
void charge_usage(Cluster& cluster, double seconds);

// A worker has had the job's live attempt for `seconds`. Charges for what no leader saw or stored.
void charge_up_to(Cluster& cluster, const Job& job, double seconds);

}  // namespace millrace::leader
