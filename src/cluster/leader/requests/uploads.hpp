// Start fields, and the datasets of packs, that clients send in slabs. Each slab becomes one shard.
#pragma once

#include "cluster/leader/state/fields.hpp"

namespace millrace::leader {

inline constexpr Index kMostSlabs = 100'000;

// The user's open upload that the request's target names, or else it throws.
Upload& find_upload(Cluster& cluster, const Request& request);
DatasetId new_upload_id(Cluster& cluster, Step step);
// What has arrived is written, and stays only if something else needs it.
void close_upload(Cluster& cluster, const std::string& name);

// These return the reply's body, or throw.
Json begin_upload(Cluster& cluster, const Request& request);
// The same upload for each client that sends a part of it.
Json open_packed_dataset(Cluster& cluster, const std::string& user, Manifest plan);
// With a `checksum`, the slab can have no other contents from then on. With `tries`, it goes
// that many workers further on.
Json place_slab(Cluster& cluster, const Request& request);
// The same for each of the body's `slabs`, for little more than the cost of one.
Json place_slabs(Cluster& cluster, const Request& request);
// The last slab commits the dataset.
Json take_slab(Cluster& cluster, const Request& request);
// So that the next try goes to other workers.
Json take_failed_slab(Cluster& cluster, const Request& request);

// Has the slabs that have arrived written now, and so before the request is answered.
void record_slabs(Cluster& cluster, const DatasetId& id);

// Throws unless it is whole, and a job with these settings can start from it.
DatasetId committed_upload(Cluster& cluster, const JobId& upload, const std::string& user,
                           const Case& settings);

// Records slabs that have waited long enough, and forgets uploads that have lapsed.
void tend_uploads(Cluster& cluster);

}  // namespace millrace::leader
