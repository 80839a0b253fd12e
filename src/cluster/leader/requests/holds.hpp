// Keeping a job's datasets while a client fetches them.
#pragma once

#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {

// Makes, renews or releases a hold, and returns the reply's body.
Json hold(Cluster& cluster, Job& job, const Request& request);

}  // namespace millrace::leader
