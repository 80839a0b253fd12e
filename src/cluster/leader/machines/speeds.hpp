// The one estimate of each machine's speed. Jobs measure it, the roster stores it, and it fades
// while the machine is idle.
#pragma once

#include "cluster/leader/machines/rule.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// From this many ranks on, some machine is nearly always slow.
inline constexpr Index kFewestWithSpares = 32;

// Compares the machines of a live job, and names any that holds it back. Call it once a second.
void measure_speeds(Cluster& cluster, Job& job);

// Its time for a step over a typical machine's; 1 if nothing is known.
double slowness_of(const Cluster& cluster, const Worker& worker);

// Whether it was named for holding a job back, and is not yet thought to have recovered.
bool is_slow(const Cluster& cluster, const Worker& worker);
// Names it for `resource`; an empty one clears its name.
void mark_slow(Cluster& cluster, Worker& worker, const std::string& resource);

// For one that was left for being slow. Its estimate may lag behind what it was doing then.
void remember_as_it_left(Cluster& cluster, Worker& worker);

// Valid until the next measurement.
Past past_of(const Cluster& cluster, const Job& job);

// Whether a worker should time a fixed task: as a large job's spare, as one of a large cluster's
// idle workers whose speed is not known, or to show that it has recovered.
bool should_be_timed(const Cluster& cluster, const Worker& worker);
// Tells those that should, and have yet to answer. Call it once a second.
void order_timings(Cluster& cluster);
// Takes in its pace at that task.
void take_probe(Cluster& cluster, Worker& worker, double pace);

// Wall-clock seconds from `row` to the job's end, if its speed is known.
std::optional<double> seconds_left(const Job& job, const TimeSettings& end, const Row& row);

// Counts a pause that the rule chose against the job's budget.
void charge_pause(Cluster& cluster, Job& job, double seconds);

}  // namespace millrace::leader
