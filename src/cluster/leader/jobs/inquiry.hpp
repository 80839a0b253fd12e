// Whether wrong numbers are the flow's or a machine's. The job goes back to its save, with new
// solvers and the suspect's pencil on another machine. What repeats bit for bit is the flow's, and
// what does not is the machine's.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Each of these four ends the attempt.
void take_alarm(Cluster& cluster, Job& job, const SolverStatus& status);
void take_blow_up(Cluster& cluster, Job& job, const SolverStatus& status);
// For a new row that is not finite.
void take_blow_up(Cluster& cluster, Job& job, const Row& row);
// For a row that does not agree with the log.
void take_departure(Cluster& cluster, Job& job, const Row& row);

// Closes the findings that the live attempt has got past, and strikes their suspects.
void close_passed_findings(Cluster& cluster, Job& job);
// The same for an attempt that is about to end. It also remembers who showed its steps.
void note_end_of_attempt(Cluster& cluster, Job& job);

// Whether the job's next attempt should do without that worker, if it can.
bool is_suspect(const Job& job, const NodeName& name, bool was_in_last_attempt);
// Trades ranks within the next attempt's crew, so that no suspect has the same pencil again.
void move_suspect_pencils(const Job& job, std::vector<Worker*>& ranked);

}  // namespace millrace::leader
