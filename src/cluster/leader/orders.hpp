// What a worker should be doing, by the durable records.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

Orders orders_for(const Cluster& cluster, const Worker& worker);

}  // namespace millrace::leader
