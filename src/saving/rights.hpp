// What a client may ask of a keeper. A coordinator derives it a key whose identity is the right,
// such as "read 12 until 1767225600 era 0", and every keeper honours that without having been told.
#pragma once

#include <atomic>

#include "messages/tls.hpp"
#include "saving/dataset.hpp"

namespace millrace::inline saving {

// A client renews a right long before this, which leaves room for clocks that differ.
inline constexpr double kRightSeconds = 600;

// `date` is the present, in seconds since 1970. The `era` is the count of tokens that have been
// revoked. Each ends all earlier rights, and the users who remain ask for new ones.
TlsKey right_to_read(const ClusterKey& key, const JobId& job, double date, Index era = 0);
TlsKey right_to_store(const ClusterKey& key, const ShardId& shard, Index bytes, double date,
                      Index era = 0);

namespace storage {

struct StorageRequest;

struct HonouredRights {
  std::atomic<Index> era = 0;     // the earliest
  std::atomic<double> until = 0;  // a monotonic time
};

// Throws unless the right with that identity is honoured, and allows the request at that date.
void require_right(std::string_view identity, const StorageRequest& request, double date,
                   const HonouredRights& honoured);

}  // namespace storage
}  // namespace millrace::inline saving
