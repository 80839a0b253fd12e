// A worker's part in joining records, and in splitting them again.
#pragma once

#include "saving/protection_run.hpp"

namespace millrace::inline saving::storage {

// The parts will be deleted, and a bit that flipped on the way would be sealed as sound.
inline constexpr Index kReadsOfParts = 2;

// Reads the task's `parts`, and leaves the shard as a solver would. `result` gets its checksum, and
// any damage that was met.
void write_joined_shard(const Home& home, const ProtectTask& task,
                        const std::function<void(Index bytes)>& before_read, ProtectResult& result);

// Carries out a task that has a `manifest`, and returns what it was to read.
Bytes keep_manifest(const Home& home, const ProtectTask& task);

}  // namespace millrace::inline saving::storage
