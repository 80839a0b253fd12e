// Prometheus metrics.
#pragma once

#include "cluster/coordinator/api/call.hpp"

namespace millrace::coordinator {

// From a coordinator that does not lead: no more than /v1/health says.
HttpResponse follower_metrics(bool has_quorum);

HttpResponse show_metrics(const Call& call);

}  // namespace millrace::coordinator
