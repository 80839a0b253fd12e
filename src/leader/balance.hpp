// Making the best of machines of unequal speed, when there is no spare to swap in.
#pragma once

#include "leader/cluster.hpp"

namespace millrace::leader {

// Sets Job::rebalance if other cuts, another order or leaving the slowest out would surely pay, or
// if the last such change made the job slower. Never for a pinned layout.
bool plan_rebalance(Cluster& cluster, Job& job);

// Wall-clock seconds from `row` to the job's end, if its speed is known.
std::optional<double> seconds_left(const Job& job, const TimeSettings& end, const Row& row);

}  // namespace millrace::leader
