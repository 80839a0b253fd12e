// The cluster as clients see it. docs/research/status.md describes the fields.
#pragma once

#include "base/json_fwd.hpp"
#include "cluster/leader/state/cluster.hpp"
#include "cluster/leader/state/selection.hpp"

namespace millrace::leader {

// These take a job that is durable.
Json position_view(const Job& job);
Json status_view(const Cluster& cluster, const Job& job, Detail detail = Detail::whole);

// On a page, unfinished jobs come first, and then the newest.
Selected<Json> queue_view(const Cluster& cluster, const Selection& selection);
Json usage_view(const Cluster& cluster);

Json logs_view(const Job& job);

}  // namespace millrace::leader
