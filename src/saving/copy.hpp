// The stored form of shards and fragments. Either is a *copy*: a header, then chunks that each end
// in a checksum of their contents, their copy's name and their place in it. So any chunk can be
// checked alone, wherever it has travelled.
//
// Chunk c of a shard is also chunk c / k of its fragment c % k. The k chunks that share a place in
// the fragments are a *stripe*, and each parity fragment has one chunk for each stripe.
//
// A fragment's seals show only that it is as it was made, not that it was made rightly. So after
// its stripes it lists the checksums of all the shard's own chunks, by which a reader checks
// whatever it takes from fragments. The list is in turn checked by the shard's checksum in the
// manifest.
#pragma once

#include <string>
#include <vector>

#include "saving/dataset.hpp"

namespace millrace::inline saving {

inline constexpr Index kChunkBytes = 16 << 10;
inline constexpr Index kPayloadBytes = kChunkBytes - sizeof(std::uint64_t);
inline constexpr Index kCopyHeaderBytes = 4096;

inline constexpr Index kLargestShard = Index{1} << 44;
inline constexpr Index kMostFragments = 32;
// The saving of a larger shard can hold up the stepping.
inline constexpr Index kLargestLightShard = Index{8} << 20;

using Chunks = std::span<std::uint8_t>;

inline Index chunk_count(ByteView chunks) { return std::ssize(chunks) / kChunkBytes; }
template <class Byte>
std::span<Byte> chunks_at(std::span<Byte> chunks, Index first, Index count = 1) {
  return chunks.subspan(first * kChunkBytes, count * kChunkBytes);
}

// With one data fragment, every fragment is the shard itself.
struct Copy {
  ShardId shard;
  Index shard_bytes = 0;
  std::uint64_t shard_checksum = 0;
  Index data_fragments = 1;
  Index fragment = 0;
  bool lists_sums = false;  // true of every fragment but those of format 1

  static Copy whole(const DatasetId& dataset, const ShardRecord& record);
  // Of the same shard.
  Copy fragment_copy(Index of_data_fragments, Index index) const;
  Copy with_list(bool has_list) const;

  Index stripes() const { return ceil_div(shard_bytes, data_fragments * kPayloadBytes); }
  Index chunks() const;  // those of the stripes, and then those of the list
  Index file_bytes() const { return kCopyHeaderBytes + chunks() * kChunkBytes; }
  bool is_bulk() const { return shard_bytes > kLargestLightShard; }
  // As in "save-JOB-2-1500/7.shard" and "save-JOB-2-1500/7.fragment-8-9".
  std::string name() const;
  Bytes header() const;
  // Whether a header that is not this copy's was written for other contents, or in a newer format.
  // Otherwise it is only damaged.
  bool is_foreign(ByteView stored_header) const;

  // Throws unless every number is within the format's limits.
  void validate() const;

  bool operator==(const Copy&) const = default;
};

MILLRACE_HAS_JSON(Copy);

// Each throws unless its argument is consistent and within the format's limits.
void validate(const Placement& placement);
void validate(const ShardRecord& record);

// Writes and checks the checksums of one copy's chunks.
class Seal {
 public:
  explicit Seal(const Copy& copy) : seed_(checksum(bytes_of(copy.name()))) {}

  // `chunks` start at chunk number `first`.
  void apply(Index first, Chunks chunks) const;
  bool holds(Index first, ByteView chunks) const;

  // What that chunk's seal should be.
  std::uint64_t sum(Index number, ByteView chunk) const;

 private:
  std::uint64_t seed_;
};

// The seal that a chunk has.
std::uint64_t stored_sum(ByteView chunk);

// A copy's digest, from 0 and with its sealed chunks added in order. That of a whole shard is
// ShardRecord::checksum.
std::uint64_t add_to_digest(std::uint64_t so_far, ByteView chunks);

// The seals of a shard's chunks, as its solver made them.
using ChunkSums = std::vector<std::uint64_t>;

bool are_sums_of(const Copy& whole, const ChunkSums& sums);

// Checks payloads that should be those of a shard's chunks, whatever seals they have.
class ShardCheck {
 public:
  ShardCheck(const Copy& whole, const ChunkSums& sums) : seal_(whole), sums_(sums) {}

  // Past the end of the sums, only zeros pass.
  bool passes(Index number, ByteView chunk) const;

 private:
  Seal seal_;
  const ChunkSums& sums_;
};

}  // namespace millrace::inline saving
