// Whether wrong numbers are the flow's or a machine's. The job goes back to its save, with new
// solvers and the suspect's pencil on another machine. What repeats bit for bit is the flow's, and
// what does not is the machine's.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Each of these four ends the attempt.
void take_alarm(Cluster& cluster, Job& job, const SolverStatus& status);
void take_blow_up(Cluster& cluster, Job& job, const SolverStatus& status);
// For a new row that is not finite.
void take_blow_up(Cluster& cluster, Job& job, const Row& row);
// For a row that does not agree with the log.
void take_departure(Cluster& cluster, Job& job, const Row& row);

}  // namespace millrace::leader
