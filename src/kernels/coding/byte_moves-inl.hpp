// Picks out the bytes that exceed a level, and puts them back. Highway compiles this once for each
// target, hence the guard.
#if defined(MILLRACE_KERNELS_BYTE_MOVES) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_KERNELS_BYTE_MOVES
#undef MILLRACE_KERNELS_BYTE_MOVES
#else
#define MILLRACE_KERNELS_BYTE_MOVES
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <span>

#include "base/numbers.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

#if HWY_TARGET != HWY_SCALAR
// For each set of eight bytes, where to take bytes from so as to bring those to the front, or back.
// Highway has no such move for bytes, and pext and pdep are very slow on AMD's before Zen 3.
struct ByteMoves {
  static constexpr std::uint8_t kZero = 0x80;
  std::array<std::array<std::uint8_t, 8>, 256> together, apart;
};
alignas(64) constexpr ByteMoves kByteMoves = [] {
  ByteMoves moves{};
  for (unsigned set = 0; set < moves.together.size(); ++set) {
    moves.apart[set].fill(ByteMoves::kZero);
    for (int lane = 0, count = 0; lane < 8; ++lane)
      if ((set >> lane & 1) != 0) {
        moves.together[set][count] = lane;
        moves.apart[set][lane] = count++;
      }
  }
  return moves;
}();
constexpr hn::Full64<std::uint8_t> kEight{};
#endif

// Moves those of `bytes` that exceed `level` to the front, and returns their count. Bit n of
// `marks` tells whether byte n did. Bytes are below 128, and the next eight are overwritten.
HWY_INLINE Index keep_greater(std::uint8_t* bytes, Index count, int level, std::uint8_t* marks) {
  std::uint8_t* to = bytes;
  std::fill_n(bytes + count, 8, 0);
#pragma GCC unroll 2
  for (const std::uint8_t* from = bytes; from < bytes + count; from += 8) {
#if HWY_TARGET == HWY_SCALAR
    unsigned set = 0;
    for (int n = 0; n < 8; ++n)
      if (from[n] > level) {
        set |= 1U << n;
        *to++ = from[n];
      }
#else
    const hn::Full64<std::int8_t> with_sign;
    const auto eight = hn::LoadU(kEight, from);
    std::array<std::uint8_t, 8> bits;
    hn::StoreMaskBits(with_sign, hn::BitCast(with_sign, eight) > hn::Set(with_sign, level),
                      bits.data());
    const unsigned set = bits[0];
    hn::StoreU(hn::TableLookupBytes(eight, hn::LoadU(kEight, kByteMoves.together[set].data())),
               kEight, to);
    to += std::popcount(set);
#endif
    *marks++ = static_cast<std::uint8_t>(set);
  }
  return to - bytes;
}

// Undoes that, if none of the bytes was below `level`. It reads up to eight past those kept.
HWY_INLINE void spread_greater(const std::uint8_t* kept, std::span<const std::uint8_t> marks,
                               int level, std::uint8_t* to) {
#pragma GCC unroll 2
  for (const unsigned set : marks) {
#if HWY_TARGET == HWY_SCALAR
    for (int n = 0; n < 8; ++n) to[n] = (set >> n & 1) != 0 ? *kept++ : level;
#else
    const auto spread = hn::TableLookupBytesOr0(hn::LoadU(kEight, kept),
                                                hn::LoadU(kEight, kByteMoves.apart[set].data()));
    hn::StoreU(hn::Max(spread, hn::Set(kEight, level)), kEight, to);
    kept += std::popcount(set);
#endif
    to += 8;
  }
}

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
