// Where `unpack` reads a pack.
#pragma once

#include "files/pack/pack_index.hpp"

namespace millrace::inline client {

struct PackSource {
  std::span<const PackIndex> parts;  // those that this client is to send
  std::function<Payload(Index part, const PackedShard&)> payload;
  std::function<void(const std::function<void(ByteView)>&)> for_each_run_of_rows;
  // For a kept copy, how the workers can reach it, as the HTTP API takes that. Otherwise null.
  Json place;
  // Whether the job should be made without that output, if it proves to be damaged. Thread-safe.
  std::function<bool(const DatasetId&)> can_lack = [](const DatasetId&) { return false; };
};

}  // namespace millrace::inline client
