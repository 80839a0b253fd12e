// Bringing datasets back from a kept copy. Their shards arrive as an upload's do, but each is read
// by the worker that is to own it.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Begins and ends fetches, as each job's Keeping::wanted says.
void tend_fetching(Cluster& cluster);

// For a client that is unpacking a kept copy, and asks again until `is_done`. The request's target
// is one of its uploads. If shards are missing even then, `error` says why.
Json fetch_to_unpack(Cluster& cluster, const Request& request);

// These take a key of Cluster::fetching. The first gives what to read.
Json open_fetch(Cluster& cluster, const DatasetId& id, const Json& body);
Json take_slabs_request(Cluster& cluster, const DatasetId& id, const Request& request);
void take_fetch_report(Cluster& cluster, const DatasetId& id, const Json& report);
void end_fetch(Cluster& cluster, const DatasetId& id);

}  // namespace millrace::leader
