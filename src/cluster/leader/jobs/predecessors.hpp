// Jobs that depend on another: they start from its save, or wait until it has finished.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// For a case of kind "job": sets the save that it starts from, that save's conversion, and what the
// case inherits from it. Throws BadInput if there is none.
// In place of the latest save it takes that of the step `shared`, if the cluster still has it.
void start_from_parent(Cluster& cluster, JobSpec& spec, std::optional<Index> shared = {});

// Gives a conversion to each job that an earlier release accepted without one, if it has yet to
// take a step and its parent is still there.
void convert_earlier_branches(Cluster& cluster);

// For a new job, whose parent must exist: throws BadInput if a buoyant scalar that it does not
// inherit could never vary, or if its field is known to be turned round unasked.
void require_fit_to_parent(const Cluster& cluster, const JobSpec& spec);

// JobSpec::start_report, or what a branch that an earlier release accepted still shows of it.
std::optional<StartReport> start_report_of(const JobSpec& spec);

// Whether the job starts from the one that it waits for, whose save is then chosen only at its end.
bool starts_from_predecessor(const JobSpec& spec);

// Throws BadInput unless JobSpec::after is empty, or names a job that has finished or still may.
void require_predecessor(Cluster& cluster, const JobSpec& spec);

// Clears JobSpec::after wherever that job has finished, and fails the jobs that would wait in vain.
void follow_predecessors(Cluster& cluster);

// Throws Refused if a job that waits for `parent` is to start from its snapshot of that step.
void require_no_follower_at(Cluster& cluster, const Job& parent, Step step);

}  // namespace millrace::leader
