// A worker's task of moving one shard between the cluster and a kept copy.
#pragma once

#include <stop_token>

#include "saving/copy.hpp"
#include "saving/keeper.hpp"
#include "saving/kept/kept_place.hpp"

namespace millrace::inline saving {

inline constexpr Index kMostDeliveriesOfAWorker = 4;  // at once

struct Delivery {
  std::string token;  // the same each time that one try is asked for
  KeptPlace place;
  // The shard in the cluster. Its placement says where its copies are, or for a fetch where they
  // are to go. A fetch runs on that owner, and ignores the checksum.
  ProtectTask shard;
  std::optional<Copy> fetched;  // what to read from the place; nothing for a write to it
  double seconds = 0;  // over which a large write or check is spread, while a job is stepping here
  bool only_checks = false;  // that the place has the shard, byte for byte
};

MILLRACE_HAS_JSON(Delivery);

// Has the worker begin it, unless it has. Gives the shard's checksum in the cluster once it is
// done and durable, and until then nothing. Throws StorageRefusal if it has failed, with `damage`
// if the kept copy is at fault, and otherwise if the worker cannot be reached.
std::optional<std::uint64_t> ask_for(const Delivery& delivery, const NodeName& worker,
                                     const ClusterKey& key, const std::stop_token& stop);

}  // namespace millrace::inline saving
