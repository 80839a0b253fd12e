// Reading runs of a shard's bytes from its chunks.
#pragma once

#include <functional>
#include <vector>

#include "saving/copy.hpp"

namespace millrace::inline saving::storage {

// Gives `use` the shard's sound chunks with these rising numbers, one after another.
using ChunkSource = std::function<void(std::span<const Index> numbers,
                                       const std::function<void(ByteView chunks)>& use)>;

// Gathers the wanted bytes into batches of chunks, and copies them out.
class Gather {
 public:
  // A batch ends with a stripe of so many chunks, so that none is decoded twice.
  Gather(ChunkSource source, Index stripe) : source_(std::move(source)), stripe_(stripe) {}

  // Offsets must rise from call to call, until a flush. Only then is `into` sure to be filled.
  void add(Index offset, std::span<std::uint8_t> into);
  // Returns the sum of all that was added since the last.
  WordSum flush();

 private:
  struct Move {
    Index from;  // in the batch
    std::span<std::uint8_t> to;
  };

  void copy_batch();

  ChunkSource source_;
  Index stripe_;
  std::vector<Index> numbers_;
  std::vector<Move> moves_;
  WordSum sum_ = 0;
};

}  // namespace millrace::inline saving::storage
