// Giving ranks of a running attempt to other workers, with no save, while the other ranks keep
// their processes, links and arrays.
//
// 1. Planned: each successor sets its solver up and connects, while the job steps on.
// 2. Ordered, once all are ready: each successor takes its rank's state straight from the old
// solver,
//    and catches up with it. The ranks see to that themselves, as solver/run_takeover.cpp says.
// 3. Done, once the successors step: they become members.
//
// The plan can be called off at any time. That costs nothing unless the ranks have changed places.
#pragma once

#include "cluster/leader/jobs/attempts.hpp"

namespace millrace::leader {

// Returns false, and changes nothing, if the job could reach `crew` only by starting again.
bool plan_takeover(Cluster& cluster, Job& job, const Crew& crew, const std::string& cause,
                   bool is_for_speed);

// Takes in the report of a rank that is not yet the worker's own.
void take_successor_report(Cluster& cluster, const Worker& worker, const AttemptReport& report);

// Moves the takeover on, or calls it off.
void watch_takeover(Cluster& cluster, Job& job);

// Ends the attempt if a member has made a takeover that was called off.
void check_takeover_of(Cluster& cluster, Job& job, const SolverStatus& member);

}  // namespace millrace::leader
