// Where a running job's step goes, and why it takes as long as it does; and the same of a pause.
#pragma once

#include "base/json_fwd.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Null until every rank has timed some steps. docs/research/status.md gives its members.
Json breakdown_view(const Job& job);

// Logs the longest that any rank spent on each part of a start or a takeover, once all have said.
void tell_pause(Cluster& cluster, Job& job);

}  // namespace millrace::leader
