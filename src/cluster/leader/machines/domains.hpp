// Which workers fail together. A *failure domain* is a rack, joined with any other that has a
// worker on one of its machines. Where that would leave nearly all workers in one domain, its
// machines are the domains. journal/failure-domains.md gives the reasoning.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Sets each Worker::domain, and Cluster::domains. Returns whether a worker's domain has changed.
bool update_domains(Cluster& cluster);

// How many machines can surely be lost by data that has this protection.
Index machines_survived(const Domains& domains, const Protection& protection);

}  // namespace millrace::leader
