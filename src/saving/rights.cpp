#include "saving/rights.hpp"

#include <charconv>

#include "base/error.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving {
namespace {

std::string reading(const JobId& job) { return fmt::format("read {} until ", job); }

std::string storing(const Copy& copy) {
  return fmt::format("store {} {} until ", copy.name(), copy.shard_bytes);
}

TlsKey grant(const ClusterKey& key, const std::string& deed, double date) {
  return derive_key(key, fmt::format("{}{:.0f}", deed, date + kRightSeconds));
}

}  // namespace

TlsKey right_to_read(const ClusterKey& key, const JobId& job, double date) {
  return grant(key, reading(job), date);
}

TlsKey right_to_store(const ClusterKey& key, const ShardId& shard, Index bytes, double date) {
  return grant(key, storing({shard, bytes}), date);
}

void storage::require_right(std::string_view identity, const StorageRequest& request, double date) {
  const Copy& copy = request.copy;
  const std::string deed =
      request.verb == StorageVerb::read ? reading(copy.shard.dataset.job) : storing(copy);
  if (request.verb == StorageVerb::protect || !identity.starts_with(deed))
    fail("the client's right does not allow that for {}", copy.name());
  Index until = 0;
  std::from_chars(identity.data() + deed.size(), identity.data() + identity.size(), until);
  if (date > static_cast<double>(until))
    fail("the client's right has expired, or this machine's clock is ahead of the coordinator's");
}

}  // namespace millrace::inline saving
