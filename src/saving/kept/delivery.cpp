#include "saving/kept/delivery.hpp"

#include "base/json.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving {

MILLRACE_JSON(Delivery, token, place, shard, fetched, seconds, only_checks)

std::optional<std::uint64_t> ask_for(const Delivery& delivery, const NodeName& worker,
                                     const ClusterKey& key, const std::stop_token& stop) {
  using namespace storage;
  constexpr Seconds kPatience{10};  // the answer waits for no disk
  const ProtectTask& shard = delivery.shard;
  BlockingLink link = connect_to_keeper(worker, shard.directory, key, kPatience, stop);
  send(link, StorageRequest{.verb = StorageVerb::deliver,
                            .copy = Copy::whole(shard.dataset, shard.record),
                            .addressee = worker,
                            .delivery = delivery});
  return await_reply(link).digest;
}

}  // namespace millrace::inline saving
