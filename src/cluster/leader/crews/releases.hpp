// During an upgrade, a job is given only to workers whose release can read all that it needs.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Counted as kAssignmentVersion is.
Index release_of(const WorkerInfo& worker);

// The earliest release that can rebuild its copies.
Index release_to_repair(const DatasetRecord& record);

// Whether workers of that kind would misread the job's case, or what it begins from.
bool is_too_old(const Cluster& cluster, const Arithmetic& kind, const Job& job);

// Whether its solver would stop where the job's statistics converge, though later steps were shown.
bool may_end_trial_early(const Job& job, const Worker& worker);

// A reason for people, if a job needs that many workers and has too few because of their release.
std::optional<std::string> wait_for_upgrade(const Cluster& cluster, const Job& job, Index needed);

}  // namespace millrace::leader
