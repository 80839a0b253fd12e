// What has happened to a job, in sentences, for `millrace logs`. Each is stored with the change
// that it tells of.
#pragma once

#include "base/json_fwd.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// It goes to the coordinator's own log too.
void tell(Cluster& cluster, Job& job, std::string kind, std::string text);

// For a record that is about to replace `before`, with the rows up to `logged`.
std::vector<Event> events_of_change(const Cluster& cluster, const JobRecord& before,
                                    const JobRecord& after, Step logged);
std::vector<Event> with_changes(std::vector<Event> events, const std::vector<Event>& changes);
// Once that record is durable.
void tell_changes(Cluster& cluster, Job& job, const std::vector<Event>& changes);

}  // namespace millrace::leader
