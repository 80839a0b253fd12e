// The life of an attempt: its start, its rows, and each way in which it ends.
#pragma once

#include "cluster/leader/crews/staffing.hpp"

namespace millrace::leader {

// The one way in which a job's Life changes. One that is final stays as it is.
void become(Cluster& cluster, Job& job, Life life);
// As Life::blocked.
void block(Cluster& cluster, Job& job, const std::string& reason);

// As AttemptRecord has them.
struct Debts {
  Passed passed;
  std::set<JobId> lenders;
  std::set<JobId> losers;
  Index own_workers = 0;
};

void start_attempt(Cluster& cluster, Job& job, const Crew& crew, Debts debts);

// Takes over whatever an earlier leader left `job` doing.
void adopt(Cluster& cluster, Job& job);

// Ends the attempt at its next save, or at once if it has nothing to save.
void stop_at_save(Cluster& cluster, Job& job, Stop stop, const std::string& cause);

// Whether the attempt should save and stop now. One that is to pause or start again first computes
// every step that was shown, so that it is then free to take any layout or build.
bool is_due_to_stop(const JobRecord& record);

// Fences the attempt: nothing more that it reports will count.
void end_attempt(Cluster& cluster, Job& job, const std::string& cause);

// Ends the attempt, to start again from the last save. Failures in a row are retried ever slower.
void fail_attempt(Cluster& cluster, Job& job, const std::string& cause);

// Ends the attempt, if any, and the job until a user resumes it.
void halt(Cluster& cluster, Job& job, Phase how, const std::string& reason);

// Whether the last save is the end of the job.
bool is_complete(const Cluster& cluster, const Job& job);
// For a solver that has finished at `row`: the `until_converged` that it met, unless it simply
// reached the end that it was given. The job's settings may have changed since.
std::optional<double> error_met_at(const Job& job, const Row& row);
// Of a job that is complete. It is empty if the job simply reached its end.
std::string reason_for_finish(const Job& job);

// Tells workers of a record that has replaced `before`, and frees those of an ended attempt.
void on_durable(Cluster& cluster, Job& job, const JobRecord& before);

// For a job that is to pause, and has no attempt. If it has such steps, the queue gives it one more
// attempt, which only catches up and saves.
void pause_once_saved(Cluster& cluster, Job& job);
// Pauses it as it is. The reason names any steps that are left unsaved.
void pause_at_once(Cluster& cluster, Job& job);

}  // namespace millrace::leader
