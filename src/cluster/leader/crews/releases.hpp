// During an upgrade, a job is given only to workers whose release can read all that it needs.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Whether workers of that kind would misread the job's case, or what it begins from.
bool is_too_old(const Cluster& cluster, const Arithmetic& kind, const Job& job);

// A reason for people, if a job needs that many workers and has too few because of their release.
std::optional<std::string> wait_for_upgrade(const Cluster& cluster, const Job& job, Index needed);

}  // namespace millrace::leader
