// Finding out that an attempt has failed, and whose fault it was.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Ends the attempt that `worker` has a rank in, if any.
void lose_member(Cluster& cluster, const Worker& worker, const std::string& how);

// Takes in one rank's status. It may end the attempt.
// For a rank that was as `known`, and has reached that step.
void note_step(const Cluster& cluster, LiveAttempt& run, const SolverStatus& known, Step step);
void take_status(Cluster& cluster, Job& job, Rank rank, const SolverStatus& status);

// Ends the attempt if solvers have reported trouble, or if it has stalled.
void watch_attempt(Cluster& cluster, Job& job);

// Far longer than anything that a healthy attempt does without a word.
double patience(const Job& job);
// A slow or full disk is a poor reason to throw steps away, so it is given this many times as long.
inline constexpr double kPatienceWithDisks = 10;

}  // namespace millrace::leader
