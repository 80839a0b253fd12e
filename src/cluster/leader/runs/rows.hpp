// Checks an attempt's rows against the log, and adds those that are new.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Takes in the next rows of rank 0. It may end the attempt.
void take_rows(Cluster& cluster, Job& job, std::span<const Row> rows);

}  // namespace millrace::leader
