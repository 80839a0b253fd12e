#include "saving/gather.hpp"

#include <cstring>
#include <utility>

#include "saving/shard_fetcher.hpp"

namespace millrace::inline saving::storage {

void Gather::add(Index offset, std::span<std::uint8_t> into) {
  while (!into.empty()) {
    const Index number = offset / kPayloadBytes;
    const Index within = offset % kPayloadBytes;
    if (numbers_.empty() || numbers_.back() != number) {
      if (std::ssize(numbers_) >= ShardFetcher::kBatchChunks &&
          number / stripe_ != numbers_.back() / stripe_)
        copy_batch();
      numbers_.push_back(number);
    }
    const Index count = std::min(std::ssize(into), kPayloadBytes - within);
    moves_.push_back({(std::ssize(numbers_) - 1) * kChunkBytes + within, into.first(count)});
    into = into.subspan(count);
    offset += count;
  }
}

WordSum Gather::flush() {
  if (!numbers_.empty()) copy_batch();
  return std::exchange(sum_, 0);
}

void Gather::copy_batch() {
  source_(numbers_, [this](ByteView chunks) {
    for (const Move& move : moves_) {
      std::memcpy(move.to.data(), &chunks[move.from], move.to.size());
      sum_ += word_sum(chunks.subspan(move.from, move.to.size()));
    }
  });
  numbers_.clear();
  moves_.clear();
}

}  // namespace millrace::inline saving::storage
