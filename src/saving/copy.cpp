#include "saving/copy.hpp"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>
#include <optional>

#include "base/json.hpp"
#include "saving/coded_shard.hpp"

namespace millrace::inline saving {
namespace {

static_assert(std::endian::native == std::endian::little, "stored numbers are little-endian");

constexpr Index kSumBytes = sizeof(std::uint64_t);
constexpr Index kLargestIndex = Index{1} << 40;

bool is_within_limits(const Box& box) {
  double cells = 1;
  for (const Range& range : {box.y, box.z, box.x}) {
    if (range.begin < 0 || range.end < range.begin || range.end > kLargestIndex) return false;
    cells *= static_cast<double>(std::max<Index>(range.size(), 1));
  }
  return cells <= static_cast<double>(kLargestShard);
}

std::uint64_t format_of(const Copy& copy) { return copy.lists_sums ? 2 : 1; }

// The number on the header's line that has this label.
std::optional<std::uint64_t> number_after(std::string_view label, ByteView header, int base) {
  const std::string text(header.begin(), header.end());
  const std::size_t start = text.find(label);
  if (start == std::string::npos) return std::nullopt;
  std::uint64_t number = 0;
  const auto [end, error] =
      std::from_chars(text.data() + start + label.size(), text.data() + text.size(), number, base);
  return error == std::errc() && *end == '\n' ? std::optional(number) : std::nullopt;
}

}  // namespace

Copy Copy::whole(const DatasetId& dataset, const ShardRecord& record) {
  return {{dataset, record.rank}, record.bytes, record.checksum};
}

Copy Copy::fragment_copy(Index of_data_fragments, Index index) const {
  return {shard,
          shard_bytes,
          shard_checksum,
          of_data_fragments,
          of_data_fragments == 1 ? 0 : index,
          of_data_fragments > 1};
}

Copy Copy::with_list(bool has_list) const {
  Copy copy = *this;
  copy.lists_sums = has_list && data_fragments > 1;
  return copy;
}

Index Copy::chunks() const {
  const Index list_bytes = lists_sums ? ceil_div(shard_bytes, kPayloadBytes) * kSumBytes : 0;
  return stripes() + ceil_div(list_bytes, kPayloadBytes);
}

std::string Copy::name() const {
  if (data_fragments == 1) return fmt::format("{}/{}.shard", shard.dataset.text(), shard.rank);
  return fmt::format("{}/{}.fragment-{}-{}", shard.dataset.text(), shard.rank, data_fragments,
                     fragment);
}

Bytes Copy::header() const {
  const std::string text = fmt::format("millrace copy {}\nname {}\nbytes {}\nchecksum {:016x}\n",
                                       format_of(*this), name(), shard_bytes, shard_checksum);
  Bytes bytes(text.begin(), text.end());
  bytes.resize(kCopyHeaderBytes);
  return bytes;
}

// Damage that leaves a number readable changes few of its bits. Two checksums differ in about 32,
// and in 8 or fewer once in three billion times.
bool Copy::is_foreign(ByteView stored_header) const {
  constexpr int kMostDamagedBits = 8;
  const auto version = number_after("millrace copy ", stored_header, 10).value_or(format_of(*this));
  const auto sum = number_after("\nchecksum ", stored_header, 16).value_or(shard_checksum);
  return std::popcount(version ^ format_of(*this)) > 1 ||
         std::popcount(sum ^ shard_checksum) > kMostDamagedBits;
}

void Copy::validate() const {
  if (shard.rank.value < 0 || !Range{0, kLargestShard}.contains(shard_bytes) ||
      !Range{1, kMostFragments}.contains(data_fragments) ||
      !Range{0, data_fragments == 1 ? 1 : kMostFragments}.contains(fragment) ||
      (lists_sums && data_fragments == 1))
    fail("{} with {} bytes is not a possible copy", name(), shard_bytes);
}

MILLRACE_JSON(Copy, shard, shard_bytes, shard_checksum, data_fragments, fragment, lists_sums)

void validate(const Placement& placement) {
  const Index holders = std::ssize(placement.holders);
  if (holders >= kMostFragments ||
      (holders > 0 && !Range{1, holders + 1}.contains(placement.data_fragments)))
    fail("{} holders cannot keep {} data fragments", holders, placement.data_fragments);
}

void validate(const ShardRecord& record) {
  Index bytes = 0;
  for (const Piece& piece : record.pieces) {
    if (!is_within_limits(piece.box) || bytes >= kLargestShard)
      fail("shard {} has an impossible box of \"{}\"", record.rank, piece.array);
    bytes += piece.bytes();
  }
  if (record.bytes > bytes || bytes >= kLargestShard ||
      (storage::is_coded(record) &&
       !storage::CodedLayout(record.pieces.kept()).allows(record.bytes)))
    fail("shard {} has {} bytes, but its arrays take {}", record.rank, record.bytes, bytes);
  validate(record.placement);
}

std::uint64_t Seal::sum(Index number, ByteView chunk) const {
  return checksum(chunk.first(kPayloadBytes), seed_ + static_cast<std::uint64_t>(number));
}

void Seal::apply(Index first, Chunks chunks) const {
  for (Index i = 0; i < chunk_count(chunks); ++i) {
    const Chunks chunk = chunks_at(chunks, i);
    const std::uint64_t value = sum(first + i, chunk);
    std::memcpy(&chunk[kPayloadBytes], &value, sizeof value);
  }
}

bool Seal::holds(Index first, ByteView chunks) const {
  for (Index i = 0; i < chunk_count(chunks); ++i) {
    const ByteView chunk = chunks_at(chunks, i);
    if (stored_sum(chunk) != sum(first + i, chunk)) return false;
  }
  return true;
}

std::uint64_t stored_sum(ByteView chunk) {
  std::uint64_t value = 0;
  std::memcpy(&value, &chunk[kPayloadBytes], sizeof value);
  return value;
}

std::uint64_t add_to_digest(std::uint64_t so_far, ByteView chunks) {
  for (Index i = 0; i < chunk_count(chunks); ++i)
    so_far = checksum(chunks_at(chunks, i).subspan(kPayloadBytes), so_far);
  return so_far;
}

bool are_sums_of(const Copy& whole, const ChunkSums& sums) {
  std::uint64_t digest = 0;
  for (const std::uint64_t& sum : sums) digest = checksum(bytes_of(std::span(&sum, 1)), digest);
  return std::ssize(sums) == whole.chunks() && digest == whole.shard_checksum;
}

bool ShardCheck::passes(Index number, ByteView chunk) const {
  if (number < std::ssize(sums_)) return seal_.sum(number, chunk) == sums_[number];
  return std::ranges::count(chunk.first(kPayloadBytes), 0) == kPayloadBytes;
}

}  // namespace millrace::inline saving
