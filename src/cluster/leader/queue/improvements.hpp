// Giving idle workers to running jobs that could use them.
#pragma once

#include "cluster/leader/queue/round.hpp"

namespace millrace::leader {

// Whatever else the job is doing, since a stop waits for a save too.
void leave_members_that_cannot_save(Round& round, Job& job);

// What takes a look at every worker is done once for them all.
void improve_running_jobs(Round& round);

}  // namespace millrace::leader
