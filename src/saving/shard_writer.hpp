// Writing a solver's shard on all its threads.
#pragma once

#include "base/thread_pool.hpp"
#include "saving/keeper.hpp"

namespace millrace::inline saving {

// As the write_shard of keeper.hpp, with the same bytes.
ShardRecord write_shard(const Path& folder, const ShardId& id, std::span<const NamedArray> arrays,
                        std::optional<std::uint64_t> expected, ThreadPool& threads);

}  // namespace millrace::inline saving
