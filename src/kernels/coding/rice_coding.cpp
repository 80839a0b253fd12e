#include "kernels/coding/rice_coding.hpp"

#include <cstring>
#include <utility>

#include "base/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/coding/rice_coding.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

#include "kernels/coding/bit_streams-inl.hpp"
#include "kernels/coding/byte_moves-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

using Byte = std::uint8_t;
using Word = RiceCoder::Word;
using Streams = RiceCoder::Streams;
using Cursor = BitCursor<Word>;

constexpr Index kGroup = Streams::kLanes;
constexpr Index kPair = 2 * kGroup;
constexpr int kWidest = Streams::kWordBits - 1;
// So few parts are not worth another level.
constexpr Index kFewParts = 4;

constexpr Cursor::Tag kWords{};
constexpr hn::RebindToSigned<Cursor::Tag> kSigned{};
constexpr hn::Rebind<Byte, Cursor::Tag> kBytes{};

template <class V>
HWY_INLINE Word total_of(V sums) {
  constexpr Index kLanes = hn::MaxLanes(hn::DFromV<V>());
  if constexpr (kLanes == 1) {
    return hn::GetLane(sums);
  } else {
    const hn::Half<hn::DFromV<V>> half;
    return total_of(LowerHalf(half, sums) + UpperHalf(half, sums));
  }
}

// For one group or two. Their high parts then have a mean below 2.
template <std::size_t Count>
HWY_INLINE int width_for(const std::array<Cursor::Group, Count>& folded) {
  constexpr Word kHuge = Word{1} << 25;  // two groups of these can still be summed
  constexpr Word kNumbers = Count * kGroup;
  auto sums = hn::Zero(kWords);
#pragma GCC unroll 8
  for (const Cursor::Group& group : folded)
#pragma GCC unroll 4
    for (const auto& part : group) sums = sums + hn::Min(part, hn::Set(kWords, kHuge));
  const Word sum = total_of(sums);
  if (sum >= kHuge) [[unlikely]]
    return kWidest;
  return std::bit_width((sum + kNumbers / 2) / kNumbers | 1) - 1;
}

// Two narrow groups go as one of twice the width. Returns the width.
template <std::size_t Count>
HWY_INLINE int write_groups(const Word* numbers, Byte* high, Cursor& cursor, Cursor::Group& open) {
  std::array<Cursor::Group, Count> groups;
#pragma GCC unroll 2
  for (std::size_t n = 0; n < Count; ++n) groups[n] = Cursor::folded(numbers + n * kGroup);
  const int width = width_for(groups);
  const auto low_bits = hn::Set(kWords, (Word{1} << width) - 1);
#pragma GCC unroll 2
  for (Cursor::Group& group : groups)
#pragma GCC unroll 4
    for (auto& part : group) {
      hn::StoreU(hn::U8FromU32(hn::ShiftRightSame(part, width)), kBytes, high);
      high += Cursor::kPart;
      part = part & low_bits;
    }
  cursor.fetch_ahead();
  if (Count == 2 && 2 * width < kWidest) [[likely]] {
#pragma GCC unroll 4
    for (Index n = 0; n < Cursor::kParts; ++n)
      groups[0][n] = groups[0][n] | hn::ShiftLeftSame(groups.back()[n], width);
    cursor.put(groups[0], 2 * width, open);
  } else {
#pragma GCC unroll 2
    for (const Cursor::Group& group : groups) cursor.put(group, width, open);
  }
  return width;
}

template <std::size_t Count>
HWY_INLINE void read_groups(Word* numbers, const Byte* high, int width, Cursor& cursor) {
  std::array<Cursor::Group, Count> groups;
  cursor.fetch_ahead();
  if (Count == 2 && 2 * width < kWidest) [[likely]] {
    groups[0] = cursor.take(2 * width);
#pragma GCC unroll 4
    for (Index n = 0; n < Cursor::kParts; ++n) {
      groups.back()[n] = hn::ShiftRightSame(groups[0][n], width);
      groups[0][n] = groups[0][n] & hn::Set(kWords, (Word{1} << width) - 1);
    }
  } else {
#pragma GCC unroll 2
    for (Cursor::Group& group : groups) group = cursor.take(width);
  }
#pragma GCC unroll 2
  for (Cursor::Group& group : groups) {
#pragma GCC unroll 4
    for (auto& part : group) {
      const auto above = hn::BitCast(kWords, hn::PromoteTo(kSigned, hn::LoadU(kBytes, high)));
      part = part | hn::ShiftLeftSame(above, width);
      high += Cursor::kPart;
    }
    Cursor::unfold(group, std::exchange(numbers, numbers + kGroup));
  }
}

// Calls body(the count of groups that share a width, that width's number).
HWY_INLINE void for_each_pair(Index count, const auto& body) {
  const Index pairs = ceil_div(count, kGroup) / 2;
  for (Index n = 0; n < pairs; ++n) body(std::integral_constant<std::size_t, 2>(), n);
  if (pairs * kPair < count) body(std::integral_constant<std::size_t, 1>(), pairs);
}

HWY_INLINE Byte* write_levels(Byte* parts, Index count, Byte* code) {
  Byte& levels = *code++ = 0;
  Byte* const first = code;
  int level = 0;
  do {
    const Index left = keep_greater(parts, count, level++, code);
    if (level == 1 && left == 0) return first;
    code += ceil_div(std::exchange(count, left), Index{8});
  } while (count > kFewParts && level < RiceCoder::kMostLevels);
  levels = static_cast<Byte>(level);
  for (Index n = 0; n < count; ++n) *code++ = parts[n];
  return code;
}

HWY_INLINE Index ones_in(const Byte* first, Index bytes) {
  Index ones = 0, n = 0;
  for (std::uint64_t word = 0; n + 8 <= bytes; n += 8) {
    std::memcpy(&word, first + n, sizeof word);
    ones += std::popcount(word);
  }
  for (; n < bytes; ++n) ones += std::popcount(first[n]);
  return ones;
}

// Returns the parts, which are in one of the two rooms.
HWY_INLINE const Byte* read_levels(Byte* parts, Byte* spare, Index count, Byte*& code,
                                   const Byte* end) {
  const int levels = code < end ? std::min<int>(*code++, RiceCoder::kMostLevels) : 0;
  std::array<const Byte*, RiceCoder::kMostLevels + 1> starts{code};
  Index left = count;
  for (int level = 0; level < levels; ++level) {
    const Index bytes = std::min(ceil_div(left, Index{8}), end - code);
    left = ones_in(code, bytes);
    starts[level + 1] = code += bytes;
  }
  if (levels == 0) return std::fill_n(parts, count, 0) - count;
  left = std::min(left, end - code);
  for (Index n = 0; n < left; ++n) parts[n] = *code++;
  for (int level = levels - 1; level >= 0; --level, std::swap(parts, spare))
    spread_greater(parts, {starts[level], starts[level + 1]}, level, spare);
  return parts;
}

HWY_FLATTEN void write_rice(const Word* numbers, Index count, Streams& streams, Byte* parts) {
  // The widths' changes come first, since the last group writes past its numbers.
  const Index changes = ceil_div(count, kPair);
  Byte* const widths = streams.widths.data();
  Cursor cursor(streams);
  Cursor::Group open = cursor.resume_writing();
  for_each_pair(count, [&](auto groups, Index n) HWY_ATTR {
    const int width =
        write_groups<groups>(numbers + n * kPair, parts + changes + n * kPair, cursor, open);
    const int change = width - std::exchange(widths[n], width);
    parts[n] = static_cast<Byte>(2 * change ^ change >> 31);
  });
  cursor.pause_writing(open);
  streams.next_byte = write_levels(parts, changes + count, streams.next_byte);
}

HWY_FLATTEN void read_rice(Word* numbers, Index count, Streams& streams, const Byte* end,
                           Byte* room, Byte* spare) {
  const Index changes = ceil_div(count, kPair);
  const Byte* const parts = read_levels(room, spare, changes + count, streams.next_byte, end);
  Byte* const widths = streams.widths.data();
  Cursor cursor(streams);
  for_each_pair(count, [&](auto groups, Index n) HWY_ATTR {
    const int width = (widths[n] + (parts[n] >> 1 ^ -(parts[n] & 1))) & kWidest;
    widths[n] = static_cast<Byte>(width);
    read_groups<groups>(numbers + n * kPair, parts + changes + n * kPair, width, cursor);
  });
  cursor.pause();
}

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

using HWY_STATIC_DISPATCH(kBytesMoved);

RiceCoder::RiceCoder(Index count) : count_(count) {
  for (auto& parts : parts_) parts.resize(count + count / Streams::kLanes + 2 * kBytesMoved);
}

void RiceCoder::write_plane(const Word* numbers, Streams& streams) {
  MILLRACE_CHOSEN(write_rice)(numbers, count_, streams, parts_[0].data());
}

void RiceCoder::read_plane(Word* numbers, Streams& streams, const std::uint8_t* end) {
  MILLRACE_CHOSEN(read_rice)(numbers, count_, streams, end, parts_[0].data(), parts_[1].data());
}

}  // namespace millrace::inline kernels
#endif
