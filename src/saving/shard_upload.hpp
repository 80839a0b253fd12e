// Storing a shard that no solver holds. Its payload is the bytes of its arrays. Each
// function throws if it fails.
#pragma once

#include "messages/link.hpp"
#include "places/place.hpp"
#include "saving/copy.hpp"

namespace millrace::inline saving {

// ShardRecord::checksum, which depends on the shard's name.
std::uint64_t shard_checksum(const ShardId& id, Index bytes, const Payload& payload);

// As the write_shard of keeper.hpp, for a `record` that lacks only its checksum.
ShardRecord write_shard(const Path& folder, const DatasetId& dataset, ShardRecord record,
                        const Payload& payload, std::optional<std::uint64_t> expected,
                        WriteClass purpose);

// Returns once the whole copy is durable on its owner.
void send_shard(const Copy& copy, const Payload& payload, const NodeName& owner,
                const Directory& directory, const LinkKey& key, Seconds patience = Seconds(20));

// Gives `add` no more of `payload` than the shard's size, and returns whether it was that shard.
bool pass_on_shard(const Copy& whole, const Payload& payload,
                   const std::function<void(ByteView)>& add);

// Has the owner check such a copy, and returns once all its fragments are durable too.
void protect_sent_shard(const DatasetId& dataset, const ShardRecord& record,
                        const Directory& directory, const ClusterKey& key);

}  // namespace millrace::inline saving
