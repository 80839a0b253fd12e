// Small unsigned numbers, packed in groups of eight that share a width. Each place in a group has
// its own stream of bits, and the streams are interleaved by words. Apart from them, four bits for
// each group give its width. Highway compiles this once for each target, hence the guard.
#if defined(MILLRACE_BIT_PACKING) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_BIT_PACKING
#undef MILLRACE_BIT_PACKING
#else
#define MILLRACE_BIT_PACKING
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/numbers.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::packing {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr Index kGroup = 8;
// Groups come in pairs, whose widths share a byte.
inline constexpr Index kPair = 2 * kGroup;
inline constexpr unsigned kBits = 32;

using Part = hn::CappedTag<std::uint32_t, kGroup>;
inline constexpr Index kPartLanes = hn::MaxLanes(Part());
inline constexpr Index kParts = kGroup / kPartLanes;

// The words of all the streams, when each has this many bits.
constexpr Index stream_words(Index bits) { return (bits / kBits + 1) * kGroup; }

// The widths that can be named: fifteen around the mean of the last batch, and the whole word.
class Widths {
 public:
  HWY_INLINE unsigned name_for(unsigned width) const {
    return std::min(std::max(width, least_) - least_, kWhole);
  }
  HWY_INLINE unsigned named(unsigned name) const { return name == kWhole ? kBits : least_ + name; }
  HWY_INLINE void follow(Index bits, Index numbers) {
    least_ = static_cast<unsigned>(std::clamp<Index>(bits * kGroup / numbers - 7, 1, 17));
  }

 private:
  static constexpr unsigned kWhole = 15;
  unsigned least_ = 9;
};

class Packer {
 public:
  HWY_INLINE Packer(std::uint8_t* names, std::uint32_t* streams)
      : names_(names), streams_(streams) {
    std::fill_n(streams, kGroup, 0);
  }

  // `count` is a multiple of kPair.
  HWY_INLINE void put(const std::uint32_t* numbers, Index count) {
    const Widths widths = widths_;
    std::uint32_t* const streams = streams_;
    std::uint8_t* names = names_;
    std::uint64_t place = place_;
    hn::Vec<Part> open[kParts];
    for (Index part = 0; part < kParts; ++part)
      open[part] = hn::LoadU(Part(), streams + place / kBits * kGroup + part * kPartLanes);
    const auto put_group = [&](const std::uint32_t* group) HWY_ATTR {
      const unsigned name = widths.name_for(width_of(group));
      const auto shift = static_cast<int>(place % kBits);
      const std::uint64_t row = place / kBits;
      place += widths.named(name);
      const auto still_open = hn::Set(Part(), static_cast<std::uint32_t>(place / kBits - row - 1));
      for (Index part = 0; part < kParts; ++part) {
        const auto number = hn::LoadU(Part(), group + part * kPartLanes);
        const auto word = hn::Or(open[part], hn::ShiftLeftSame(number, shift));
        hn::StoreU(word, Part(), streams + row * kGroup + part * kPartLanes);
        open[part] =
            hn::OrAnd(hn::ShiftRightSame(hn::ShiftRight<1>(number), 31 - shift), word, still_open);
      }
      return name;
    };
    for (Index n = 0; n < count; n += kPair) {
      const unsigned first = put_group(numbers + n);
      *names++ = static_cast<std::uint8_t>(first | put_group(numbers + n + kGroup) << 4);
    }
    for (Index part = 0; part < kParts; ++part)
      hn::StoreU(open[part], Part(), streams + place / kBits * kGroup + part * kPartLanes);
    widths_.follow(static_cast<Index>(place - place_), count);
    names_ = names;
    place_ = place;
  }

  Index words() const { return stream_words(static_cast<Index>(place_)); }

 private:
  HWY_INLINE static unsigned width_of(const std::uint32_t* group) {
    std::uint64_t any = 1;
#pragma GCC unroll 4
    for (Index n = 0; n < kGroup; n += 2) {
      std::uint64_t two = 0;
      std::memcpy(&two, group + n, sizeof two);
      any |= two;
    }
    return std::bit_width(static_cast<std::uint32_t>(any | any >> kBits));
  }

  std::uint8_t* names_;
  std::uint32_t* streams_;
  std::uint64_t place_ = 0;
  Widths widths_;
};

// It never reads past `words`, which is at least kGroup, whatever the names say.
class Unpacker {
 public:
  HWY_INLINE Unpacker(const std::uint8_t* names, const std::uint32_t* streams, Index words)
      : names_(names), streams_(streams), last_row_(words / kGroup - 1) {}

  // In the batches that were put.
  HWY_INLINE void take(std::uint32_t* numbers, Index count) {
    Unpacker own = *this;
    for (Index n = 0; n < count; n += kPair) {
      const unsigned names = *own.names_++;
      own.take_group(names & 15, numbers + n);
      own.take_group(names >> 4, numbers + n + kGroup);
    }
    own.widths_.follow(static_cast<Index>(own.place_ - place_), count);
    *this = own;
  }

  Index words() const { return stream_words(static_cast<Index>(place_)); }

 private:
  HWY_INLINE const std::uint32_t* row() const {
    return streams_ + std::min(place_ / kBits, last_row_) * kGroup;
  }

  HWY_INLINE void take_group(unsigned name, std::uint32_t* group) {
    const unsigned width = widths_.named(name);
    const auto shift = static_cast<int>(place_ % kBits);
    const std::uint32_t* low = row();
    place_ += width;
    // The same words again if the group ends within them; the mask drops what they add.
    const std::uint32_t* high = row();
    const auto mask = hn::Set(Part(), ~std::uint32_t{0} >> (kBits - width));
    for (Index n = 0; n < kGroup; n += kPartLanes) {
      const auto both =
          hn::Or(hn::ShiftRightSame(hn::LoadU(Part(), low + n), shift),
                 hn::ShiftLeftSame(hn::ShiftLeft<1>(hn::LoadU(Part(), high + n)), 31 - shift));
      hn::StoreU(hn::And(mask, both), Part(), group + n);
    }
  }

  const std::uint8_t* names_;
  const std::uint32_t* streams_;
  std::uint64_t last_row_;
  std::uint64_t place_ = 0;
  Widths widths_;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::packing
HWY_AFTER_NAMESPACE();

#endif
