// Starting a job again that has just stopped, ahead of the queue.
#pragma once

#include "cluster/leader/queue/round.hpp"

namespace millrace::leader {

// Whether there is nothing to wait for but workers. A rebuild is first given its next task.
bool can_begin(Round& round, Job& job);

// For a job that has just stopped: the same layout, else a brief wait and a smaller one. Returns
// false if it must queue.
bool restart(Round& round, Job& job);

// It waits for machines no longer than any job that has lost one, and never in the queue. It
// does wait for a rebuild of its save.
void catch_up_to_pause(Round& round, Job& job);

// Machines that keep failing are left out once they have cost the job two attempts in a row.
Workers without_offenders(const Round& round, const Job& job, Workers workers);

}  // namespace millrace::leader
