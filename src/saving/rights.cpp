#include "saving/rights.hpp"

#include <charconv>

#include "base/clock.hpp"
#include "base/error.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving {
namespace {

constexpr std::string_view kEra = " era ";

std::string reading(const JobId& job) { return fmt::format("read {} until ", job); }

std::string storing(const Copy& copy) {
  return fmt::format("store {} {} until ", copy.name(), copy.shard_bytes);
}

TlsKey grant(const ClusterKey& key, const std::string& deed, double date, Index era) {
  return derive_key(key, fmt::format("{}{:.0f}{}{}", deed, date + kRightSeconds, kEra, era));
}

}  // namespace

TlsKey right_to_read(const ClusterKey& key, const JobId& job, double date, Index era) {
  return grant(key, reading(job), date, era);
}

TlsKey right_to_store(const ClusterKey& key, const ShardId& shard, Index bytes, double date,
                      Index era) {
  return grant(key, storing({shard, bytes}), date, era);
}

void storage::require_right(std::string_view identity, const StorageRequest& request, double date,
                            const HonouredRights& honoured) {
  const Copy& copy = request.copy;
  const std::string deed =
      request.verb == StorageVerb::read ? reading(copy.shard.dataset.job) : storing(copy);
  const bool is_for_clients =
      request.verb == StorageVerb::read || request.verb == StorageVerb::store;
  if (!is_for_clients || !identity.starts_with(deed))
    fail("the client's right does not allow that for {}", copy.name());
  Index until = 0, its_era = 0;
  const char* const end = identity.data() + identity.size();
  const char* const rest = std::from_chars(identity.data() + deed.size(), end, until).ptr;
  if (std::string_view(rest, end).starts_with(kEra))
    std::from_chars(rest + kEra.size(), end, its_era);
  if (monotonic_seconds() > honoured.until)
    fail("this machine has lost touch with the leader, and cannot tell whether the right holds");
  if (its_era < honoured.era) fail("a token has been revoked since the client's right was given");
  if (date > static_cast<double>(until))
    fail("the client's right has expired, or this machine's clock is ahead of the coordinator's");
}

}  // namespace millrace::inline saving
