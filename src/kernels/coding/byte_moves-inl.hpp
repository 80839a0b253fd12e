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
#include <cstring>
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

// The most bytes that one move reads or writes.
constexpr Index kBytesMoved = 64;

#if HWY_TARGET == HWY_AVX3
// Nearly every processor with AVX-512 can also move 64 bytes at once, in a fifth of the time.
#define MILLRACE_WITH_VBMI2 __attribute__((target(HWY_TARGET_STR ",avx512vbmi2"), noinline))

MILLRACE_WITH_VBMI2 Index keep_greater_at_once(std::uint8_t* bytes, Index count, int level,
                                               std::uint8_t* marks) {
  std::uint8_t* to = bytes;
  for (Index n = 0; n < count; n += kBytesMoved) {
    const __m512i some = _mm512_loadu_si512(bytes + n);
    const std::uint64_t set =
        _bzhi_u64(_mm512_cmpgt_epi8_mask(some, _mm512_set1_epi8(static_cast<char>(level))),
                  std::min(count - n, kBytesMoved));
    _mm512_storeu_si512(to, _mm512_mask_compress_epi8(some, set, some));
    to += std::popcount(set);
    std::memcpy(marks + n / 8, &set, sizeof set);
  }
  return to - bytes;
}

MILLRACE_WITH_VBMI2 void spread_greater_at_once(const std::uint8_t* kept,
                                                std::span<const std::uint8_t> marks, int level,
                                                std::uint8_t* to) {
  for (std::size_t n = 0; n < marks.size(); n += 8, to += kBytesMoved) {
    const auto inside = static_cast<__mmask16>(_bzhi_u32(255, std::min(marks.size() - n, 8UL)));
    const std::uint64_t set = _mm_cvtsi128_si64(_mm_maskz_loadu_epi8(inside, &marks[n]));
    _mm512_storeu_si512(to, _mm512_mask_expand_epi8(_mm512_set1_epi8(static_cast<char>(level)), set,
                                                    _mm512_loadu_si512(kept)));
    kept += std::popcount(set);
  }
}
#undef MILLRACE_WITH_VBMI2
#endif

// Moves those of `bytes` that exceed `level` to the front, and returns their count. Bit n of
// `marks` tells whether byte n did, and they are written in whole words. Bytes are below 128.
HWY_INLINE Index keep_greater(std::uint8_t* bytes, Index count, int level, std::uint8_t* marks) {
#if HWY_TARGET == HWY_AVX3
  if (__builtin_cpu_supports("avx512vbmi2"))
    return keep_greater_at_once(bytes, count, level, marks);
#endif
  std::uint8_t* to = bytes;
  std::fill_n(bytes + count, 16, 0);
  for (const std::uint8_t* from = bytes; from < bytes + count; from += 16, marks += 2) {
#if HWY_TARGET == HWY_SCALAR
    marks[0] = marks[1] = 0;
    for (int n = 0; n < 16; ++n)
      if (from[n] > level) {
        marks[n / 8] |= 1U << n % 8;
        *to++ = from[n];
      }
#else
    const hn::Full128<std::int8_t> with_sign;
    const auto some = hn::LoadU(hn::Full128<std::uint8_t>(), from);
    std::uint16_t set = 0;
    hn::StoreMaskBits(with_sign, hn::BitCast(with_sign, some) > hn::Set(with_sign, level),
                      reinterpret_cast<std::uint8_t*>(&set));
    std::memcpy(marks, &set, sizeof set);
    const auto keep = [&](auto eight, std::size_t of_eight) HWY_ATTR {
      const auto places = hn::LoadU(kEight, kByteMoves.together[of_eight].data());
      hn::StoreU(hn::TableLookupBytes(eight, places), kEight, to);
      to += std::popcount(of_eight);
    };
    keep(hn::LowerHalf(kEight, some), set & 255);
    keep(hn::UpperHalf(kEight, some), set >> 8);
#endif
  }
  return to - bytes;
}

// Undoes that, if none of the bytes was below `level`.
HWY_INLINE void spread_greater(const std::uint8_t* kept, std::span<const std::uint8_t> marks,
                               int level, std::uint8_t* to) {
#if HWY_TARGET == HWY_AVX3
  if (__builtin_cpu_supports("avx512vbmi2")) return spread_greater_at_once(kept, marks, level, to);
#endif
#pragma GCC unroll 2
  for (const std::size_t set : marks) {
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
