// Start fields, and the datasets of packs, that clients send in slabs. Each slab becomes one shard.
#pragma once

#include "cluster/leader/jobs/requests.hpp"

namespace millrace::leader {

// These return the reply's body, or throw.
Json begin_upload(Cluster& cluster, const Request& request);
// The same upload for each client that sends a part of it.
Json open_packed_dataset(Cluster& cluster, const std::string& user, Manifest plan);
Json place_slab(Cluster& cluster, const Request& request);
// The last slab commits the dataset.
Json take_slab(Cluster& cluster, const Request& request);

DatasetId committed_upload(Cluster& cluster, const JobId& upload, const std::string& user);

void expire_uploads(Cluster& cluster);

}  // namespace millrace::leader
