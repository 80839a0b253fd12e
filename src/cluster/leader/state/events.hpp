// What has happened to a job, in sentences, for `millrace logs`. Events are stored a few seconds
// late, at Job::events_due, so that they add no write to any decision, or when asked for.
#pragma once

#include "base/json_fwd.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// It goes to the coordinator's own log too.
void tell(Cluster& cluster, Job& job, std::string kind, std::string text);

// Tells how the job's durable record differs from `before`.
void tell_changes(Cluster& cluster, Job& job, const JobRecord& before);

}  // namespace millrace::leader
