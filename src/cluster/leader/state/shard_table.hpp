// How the leader stores the shards of a large manifest: each name once, and no tree of JSON.
#pragma once

#include "saving/dataset.hpp"

namespace millrace::leader {

Bytes tabulate(std::span<const ShardRecord> shards);
// Throws if the bytes are malformed.
std::vector<ShardRecord> shards_in_table(ByteView bytes);

}  // namespace millrace::leader
