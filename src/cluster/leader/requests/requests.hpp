// Clients' changes. docs/development/http-api.md gives the actions and their bodies.
#pragma once

#include <functional>

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// To be called once the request's changes are durable.
using Answer = std::function<Reply()>;

// A request that is refused changes nothing, but may be remembered.
Answer handle(Cluster& cluster, const Request& request);
// The same for a request of a higher layer, whose `take` returns the reply's body or throws.
Answer handle(Cluster& cluster, const Request& request, Json (*take)(Cluster&, const Request&));

}  // namespace millrace::leader
