// Finding machines that hold a job back, and deciding what to do about them.
#pragma once

#include "leader/cluster.hpp"

namespace millrace::leader {

// Compares the ranks of a live job. Call it about once a second.
void measure_speeds(Cluster& cluster, Job& job);

// Those that have been slow for long enough to name.
std::vector<Straggler> stragglers_of(const Cluster& cluster, const Job& job);

// The members that some of `spares` would do much better than.
std::set<NodeName> worth_replacing(const Cluster& cluster, const Job& job,
                                   std::span<Worker* const> spares);

// Sets Job::recut if moving the cuts between the same machines would pay.
bool plan_recut(Cluster& cluster, Job& job);

// Wall-clock seconds to the job's end, if its speed is known.
std::optional<double> seconds_left(const Job& job, const TimeSettings& end, const Row& row);
// Too near its end for a restart to pay.
bool is_nearly_done(const Job& job);

}  // namespace millrace::leader
