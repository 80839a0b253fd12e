// Writes and reads a plane of BitStreams. Highway compiles this once for each target, hence the
// guard.
#if defined(MILLRACE_KERNELS_BIT_STREAMS) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_KERNELS_BIT_STREAMS
#undef MILLRACE_KERNELS_BIT_STREAMS
#else
#define MILLRACE_KERNELS_BIT_STREAMS
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>

#include "kernels/coding/bit_streams.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

template <class Word>
class BitCursor {
 public:
  using Streams = BitStreams<Word>;
  using Tag = hn::CappedTag<Word, Streams::kLanes>;
  static constexpr Index kPart = hn::MaxLanes(Tag{});
  static constexpr Index kParts = Streams::kLanes / kPart;
  using Group = std::array<hn::Vec<Tag>, kParts>;

  HWY_INLINE explicit BitCursor(BitStreams<Word>& streams)
      : streams_(streams), rows_(streams.rows), last_row_(streams.last_row), bits_(streams.bits) {}

  HWY_INLINE void write_plane(const Word* numbers) {
    Group open = resume_writing();
    for_each_pair([&](std::uint8_t* widths, std::uint8_t& changes) HWY_ATTR {
      const int first = write_group(numbers, widths[0], open);
      const int second = write_group(numbers + Streams::kLanes, widths[1], open);
      changes = static_cast<std::uint8_t>(first | second << 4);
      numbers += 2 * Streams::kLanes;
    });
    pause_writing(open);
  }

  // It never reads past the code, whatever the widths say.
  HWY_INLINE void read_plane(Word* numbers) {
    for_each_pair([&](std::uint8_t* widths, int changes) HWY_ATTR {
      read_group(changes & 15, widths[0], numbers);
      read_group(changes >> 4, widths[1], numbers + Streams::kLanes);
      numbers += 2 * Streams::kLanes;
    });
    pause();
  }

  // The rest is for a code that has its own widths. `open` is the row that is being filled.
  HWY_INLINE Group resume_writing() const {
    Group open;
    for (Index n = 0; n < kParts; ++n)
      open[n] = bits_ > 0 ? hn::LoadU(kTag, row() + n * kPart) : hn::Zero(kTag);
    return open;
  }
  HWY_INLINE void pause_writing(const Group& open) {
    for (Index n = 0; n < kParts; ++n) hn::StoreU(open[n], kTag, row() + n * kPart);
    pause();
  }
  HWY_INLINE void pause() { streams_.bits = bits_; }
  HWY_INLINE void fetch_ahead() const { __builtin_prefetch(row() + kWordsAhead); }

  // With each sign in the lowest bit.
  static HWY_INLINE Group folded(const Word* numbers) {
    Group group;
#pragma GCC unroll 4
    for (Index n = 0; n < kParts; ++n) {
      const auto number = hn::LoadU(kTag, numbers + n * kPart);
      group[n] = (number + number) ^ (hn::Zero(kTag) - hn::ShiftRight<kWordBits - 1>(number));
    }
    return group;
  }
  static HWY_INLINE void unfold(const Group& group, Word* numbers) {
#pragma GCC unroll 4
    for (Index n = 0; n < kParts; ++n)
      hn::StoreU(hn::ShiftRight<1>(group[n]) ^ (hn::Zero(kTag) - (group[n] & hn::Set(kTag, 1))),
                 kTag, numbers + n * kPart);
  }

  HWY_INLINE void put(const Group& group, int width, Group& open) {
    const int used = bits_used();
    const auto still_open = hn::Set(kTag, used + width < kWordBits ? ~Word{0} : 0);
    Word* const words = row();
#pragma GCC unroll 4
    for (Index n = 0; n < kParts; ++n) {
      const auto word = open[n] | hn::ShiftLeftSame(group[n], used);
      hn::StoreU(word, kTag, words + n * kPart);
      open[n] = (word & still_open) |
                hn::ShiftRightSame(hn::ShiftRight<1>(group[n]), kWordBits - 1 - used);
    }
    bits_ += width;
  }

  HWY_INLINE Group take(int width) {
    const int used = bits_used();
    const Word* const low = row();
    bits_ += width;
    // The same words again if the numbers end within them; the mask drops what they add.
    const Word* const high = row();
    const auto mask = hn::Set(kTag, width >= kWordBits ? ~Word{0} : (Word{1} << width) - 1);
    Group group;
#pragma GCC unroll 4
    for (Index n = 0; n < kParts; ++n) {
      const auto rest = hn::ShiftLeft<1>(hn::LoadU(kTag, high + n * kPart));
      group[n] = mask & (hn::ShiftRightSame(hn::LoadU(kTag, low + n * kPart), used) |
                         hn::ShiftLeftSame(rest, kWordBits - 1 - used));
    }
    return group;
  }

 private:
  static constexpr Tag kTag{};
  static constexpr int kWordBits = Streams::kWordBits;
  static constexpr Index kWordsAhead = 16 * Streams::kLanes;

  template <class Visit>
  HWY_INLINE void for_each_pair(const Visit& visit) {
    std::uint8_t* changes = streams_.next_byte;
    std::uint8_t* const end = streams_.widths.data() + streams_.widths.size();
    for (std::uint8_t* widths = streams_.widths.data(); widths < end; widths += 2) {
      fetch_ahead();
      visit(widths, *changes++);
    }
    streams_.next_byte = changes;
  }

  // Returns the code of the width.
  HWY_INLINE int write_group(const Word* numbers, std::uint8_t& last_width, Group& open) {
    const Group group = folded(numbers);
    auto any = hn::Zero(kTag);
#pragma GCC unroll 4
    for (Index n = 0; n < kParts; ++n) any = any | group[n];
    const int width = std::bit_width(hn::GetLane(hn::MaxOfLanes(kTag, any)));
    int code = width - last_width + Streams::kLargestChange;
    last_width = static_cast<std::uint8_t>(width);
    if (code < 0 || code >= Streams::kRestated) [[unlikely]] {
      code = Streams::kRestated;
      Group restated;
      restated.fill(hn::Set(kTag, width));
      put(restated, Streams::kWidthBits, open);
    }
    put(group, width, open);
    return code;
  }

  HWY_INLINE void read_group(int code, std::uint8_t& last_width, Word* numbers) {
    int width = last_width + code - Streams::kLargestChange;
    if (code == Streams::kRestated) [[unlikely]]
      width = static_cast<int>(hn::GetLane(take(Streams::kWidthBits)[0]));
    last_width = static_cast<std::uint8_t>(std::clamp(width, 0, kWordBits));
    unfold(take(last_width), numbers);
  }

  HWY_INLINE int bits_used() const { return static_cast<int>(bits_ & (kWordBits - 1)); }
  HWY_INLINE Word* row() const {
    return rows_ +
           std::min(bits_ >> std::countr_zero(Word{kWordBits}), last_row_) * Streams::kLanes;
  }

  Streams& streams_;
  Word* rows_;
  Index last_row_;
  Index bits_;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
