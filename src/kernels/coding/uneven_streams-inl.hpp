// Bits of which each lane of a group has its own number. Highway compiles this once for each
// target, hence the guard.
//
// Each lane fills a word, and the words that are full go onto one stack, in the order of their
// lanes. A last word for each lane has its remaining bits under a 1. A reader knows where a word
// lies only once it is full, so it takes the groups back in reverse.
#if defined(MILLRACE_KERNELS_UNEVEN_STREAMS) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_KERNELS_UNEVEN_STREAMS
#undef MILLRACE_KERNELS_UNEVEN_STREAMS
#else
#define MILLRACE_KERNELS_UNEVEN_STREAMS
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/numbers.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A group is handled in parts of one vector. Lengths are from 0 to 31.
class UnevenStreams {
 public:
  static constexpr Index kLanes = 8;
  using Tag = hn::CappedTag<std::uint32_t, kLanes>;
  using Words = hn::Vec<Tag>;
  static constexpr Index kPart = hn::MaxLanes(Tag{});
  static constexpr Index kParts = kLanes / kPart;

  static HWY_INLINE UnevenStreams to_write(std::uint32_t* room) {
    UnevenStreams streams;
    streams.top_ = room;
    streams.open_.fill(hn::Zero(kTag));
    streams.used_.fill(hn::Zero(kTag));
    return streams;
  }

  // `bits` has none beyond its lengths.
  HWY_INLINE void put(Index part, Words bits, Words lengths) {
    Words &open = open_[part], &used = used_[part];
    const Words word = open | (bits << used);
    const Words total = used + lengths;
    const auto is_full = is_over(total, all(31));
    const unsigned full = bits_of(is_full);
    hn::StoreU(lanes(word, kMoves.together[full]), kTag, top_);
    top_ += std::popcount(full);
    open = hn::IfThenElse(is_full, bits >> to_next_word(used), word);
    used = total & all(31);
  }

  // Returns the end of what it has written.
  HWY_INLINE std::uint32_t* finish() {
#pragma GCC unroll 4
    for (Index part = 0; part < kParts; ++part)
      hn::StoreU(open_[part] | (all(1) << used_[part]), kTag, top_ + part * kPart);
    return top_ + kLanes;
  }

  // Whatever the words are, it reads none outside `code`, which has at least `kLanes`.
  static HWY_INLINE UnevenStreams to_read(std::span<const std::uint32_t> code) {
    UnevenStreams streams;
    streams.bottom_ = code.data();
    streams.left_ = std::ssize(code) - kLanes;
    std::array<std::uint32_t, kLanes> open, used;
    for (Index lane = 0; const std::uint32_t last : code.last(kLanes)) {
      used[lane] = std::bit_width(last | 1) - 1;
      open[lane++] = last - std::bit_floor(last);
    }
#pragma GCC unroll 4
    for (Index part = 0; part < kParts; ++part) {
      streams.open_[part] = hn::LoadU(kTag, &open[part * kPart]);
      streams.used_[part] = hn::LoadU(kTag, &used[part * kPart]);
    }
    return streams;
  }

  HWY_INLINE Words take(Index part, Words lengths) {
    Words &open = open_[part], &used = used_[part];
    const auto was_full = is_over(lengths, used);
    const unsigned full = bits_of(was_full);
    left_ = std::max<Index>(left_ - std::popcount(full), 0);
    const Words word =
        hn::IfThenElse(was_full, lanes(hn::LoadU(kTag, bottom_ + left_), kMoves.apart[full]), open);
    used = (used - lengths) & all(31);
    const Words upper = hn::IfThenElseZero(was_full, open << to_next_word(used));
    const Words lower = word >> used;
    open = word ^ (lower << used);
    return upper | lower;
  }

 private:
  static constexpr Tag kTag{};

  static HWY_INLINE Words all(std::uint32_t word) { return hn::Set(kTag, word); }
  static HWY_INLINE Words to_next_word(Words used) { return (hn::Zero(kTag) - used) & all(31); }
  static HWY_INLINE hn::Mask<Tag> is_over(Words one, Words other) {
    const hn::RebindToSigned<Tag> tag;
    return hn::RebindMask(kTag, hn::BitCast(tag, one) > hn::BitCast(tag, other));
  }

  static HWY_INLINE unsigned bits_of(hn::Mask<Tag> mask) {
    std::array<std::uint8_t, 8> bits;
    hn::StoreMaskBits(kTag, mask, bits.data());
    return bits[0];
  }

  // For each set of lanes, where to take lanes from so as to bring those to the front, or back.
  // Highway's Compress builds its table anew in each call, and has no inverse.
  using Places = std::array<std::uint8_t, kPart>;
  struct Moves {
    std::array<Places, 1 << kPart> together, apart;
  };
  static constexpr Moves kMoves = [] {
    Moves moves{};
    for (unsigned set = 0; set < moves.together.size(); ++set)
      for (int lane = 0, count = 0; lane < kPart; ++lane)
        if ((set >> lane & 1) != 0) {
          moves.together[set][count] = lane;
          moves.apart[set][lane] = count++;
        }
    return moves;
  }();

  static HWY_INLINE Words lanes(Words from, const Places& places) {
    const auto bytes = hn::LoadU(hn::Rebind<std::uint8_t, Tag>(), places.data());
    return hn::TableLookupLanes(from, hn::IndicesFromVec(kTag, hn::PromoteTo(kTag, bytes)));
  }

  std::array<Words, kParts> open_, used_;  // each lane's word, and the bits that it has
  std::uint32_t* top_ = nullptr;
  const std::uint32_t* bottom_ = nullptr;
  Index left_ = 0;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
