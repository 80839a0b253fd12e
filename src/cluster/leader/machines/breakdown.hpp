// Where a running job's step goes, and why it takes as long as it does.
#pragma once

#include "base/json_fwd.hpp"
#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// Null until every rank has timed some steps. docs/queue.md gives its members.
Json breakdown_view(const Job& job);

}  // namespace millrace::leader
