// Finding the machines that hold a job back.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Compares the ranks of a live job. Call it about once a second.
void measure_speeds(Cluster& cluster, Job& job);

// Each rank's `busy` time for a cell, over the median rank's.
std::vector<double> slowdowns_of(const Job& job, std::vector<double> busy);

// Looks for a disk that most of a committed save's shards had to wait for.
void measure_disks(Cluster& cluster, Job& job, const PendingSave& save);

// Those that have been slow for long enough to name, the worst first.
std::vector<Straggler> stragglers_of(const Job& job);

// Whether it held a job back, not so long ago that it deserves another try.
bool is_slow(const Cluster& cluster, const Worker& worker);

// Whether an idle worker that is marked as slow should time itself.
bool may_have_recovered(const Cluster& cluster, const Worker& worker);
// Takes in such a timing, and clears the mark once the timings have been sound for a while.
void take_pace(Cluster& cluster, Worker& worker, double pace);

// Relative to a typical machine; nothing if it has not been measured, or is due another try.
std::optional<double> known_speed(const Cluster& cluster, const Worker& worker);

// Wall-clock seconds from `row` to the job's end, if its speed is known.
std::optional<double> seconds_left(const Job& job, const TimeSettings& end, const Row& row);

}  // namespace millrace::leader
