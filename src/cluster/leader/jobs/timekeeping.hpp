// Counts a job's seconds as computing, saves, losses or waiting.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Call it about once a second, with the time since the last call.
void count_time(Job& job, double seconds);
// Each of these three says what some time that has been counted went to.
void count_save(Job& job, const SaveTiming& timing);
void count_loss(Job& job, double seconds);
// For an attempt that is about to fail: the time since its last row.
void count_standstill(const Cluster& cluster, Job& job);

}  // namespace millrace::leader
