// The workers as clients see them. docs/development/http-api.md describes the fields.
#pragma once

#include "cluster/leader/state/cluster.hpp"
#include "cluster/leader/state/selection.hpp"

namespace millrace::leader {

// On a page, those in trouble come first. The counts have "slow" too, beside the states.
Selected<WorkerEntry> workers_view(const Cluster& cluster, const Selection& selection);

}  // namespace millrace::leader
