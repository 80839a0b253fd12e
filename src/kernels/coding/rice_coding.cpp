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
constexpr int kWidest = Streams::kWordBits - 1;
// So few parts are not worth another level.
constexpr Index kFewParts = 4;

constexpr Cursor::Tag kWords{};
constexpr hn::RebindToSigned<Cursor::Tag> kSigned{};
constexpr hn::Rebind<Byte, Cursor::Tag> kBytes{};

// The group's high parts then add up to less than 32.
HWY_INLINE int width_for(const Cursor::Group& folded) {
  constexpr Word kHuge = Word{1} << 26;  // a group of these can still be summed
  auto sums = hn::Zero(kWords);
#pragma GCC unroll 4
  for (const auto& part : folded) sums = sums + hn::Min(part, hn::Set(kWords, kHuge));
  const Word sum = hn::GetLane(hn::SumOfLanes(kWords, sums));
  return sum >= kHuge ? kWidest : static_cast<int>(std::bit_width((sum + 8) / 32));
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
  const Index groups = ceil_div(count, kGroup);
  // The widths' changes come first, since the last group writes past its numbers.
  Byte* high = parts + groups;
  Byte* const widths = streams.widths.data();
  Cursor cursor(streams);
  Cursor::Group open = cursor.resume_writing();
  for (Index group = 0; group < groups; ++group, numbers += kGroup, high += kGroup) {
    Cursor::Group folded = Cursor::folded(numbers);
    const int width = width_for(folded);
    const int change = width - std::exchange(widths[group], width);
    parts[group] = static_cast<Byte>(2 * change ^ change >> 31);
#pragma GCC unroll 4
    for (Index n = 0; n < Cursor::kParts; ++n) {
      hn::StoreU(hn::U8FromU32(hn::ShiftRightSame(folded[n], width)), kBytes,
                 high + n * Cursor::kPart);
      folded[n] = folded[n] & hn::Set(kWords, (Word{1} << width) - 1);
    }
    cursor.fetch_ahead();
    cursor.put(folded, width, open);
  }
  cursor.pause_writing(open);
  streams.next_byte = write_levels(parts, groups + count, streams.next_byte);
}

HWY_FLATTEN void read_rice(Word* numbers, Index count, Streams& streams, const Byte* end,
                           Byte* room, Byte* spare) {
  const Index groups = ceil_div(count, kGroup);
  const Byte* const parts = read_levels(room, spare, groups + count, streams.next_byte, end);
  const Byte* high = parts + groups;
  Byte* const widths = streams.widths.data();
  Cursor cursor(streams);
  for (Index group = 0; group < groups; ++group, numbers += kGroup, high += kGroup) {
    const int width = (widths[group] + (parts[group] >> 1 ^ -(parts[group] & 1))) & kWidest;
    widths[group] = static_cast<Byte>(width);
    cursor.fetch_ahead();
    Cursor::Group folded = cursor.take(width);
#pragma GCC unroll 4
    for (Index n = 0; n < Cursor::kParts; ++n) {
      const auto part = hn::PromoteTo(kSigned, hn::LoadU(kBytes, high + n * Cursor::kPart));
      folded[n] = folded[n] | hn::ShiftLeftSame(hn::BitCast(kWords, part), width);
    }
    Cursor::unfold(folded, numbers);
  }
  cursor.pause();
}

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

RiceCoder::RiceCoder(Index count) : count_(count) {
  const Index groups = ceil_div(count, Streams::kLanes);
  for (auto& parts : parts_) parts.resize(groups + (groups + 2) * Streams::kLanes);
}

void RiceCoder::write_plane(const Word* numbers, Streams& streams) {
  MILLRACE_CHOSEN(write_rice)(numbers, count_, streams, parts_[0].data());
}

void RiceCoder::read_plane(Word* numbers, Streams& streams, const std::uint8_t* end) {
  MILLRACE_CHOSEN(read_rice)(numbers, count_, streams, end, parts_[0].data(), parts_[1].data());
}

}  // namespace millrace::inline kernels
#endif
