// Operations across the lanes of eight vectors, compiled once for each Highway target.
#if defined(MILLRACE_TRANSFORM_SQUARES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_TRANSFORM_SQUARES_INL
#undef MILLRACE_TRANSFORM_SQUARES_INL
#else
#define MILLRACE_TRANSFORM_SQUARES_INL
#endif

#include "kernels/fft/complex-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::lanes {

// Transposes kWidth vectors, by exchanging ever larger off-diagonal blocks.
HWY_INLINE void transpose([[maybe_unused]] Real* rows) {
#if HWY_TARGET != HWY_SCALAR
#pragma GCC unroll 4
  for (Index i = 0; i < kWidth; i += 2) {
    const Real a = rows[i], b = rows[i + 1];
    rows[i] = hn::InterleaveLower(kTag, a, b);
    rows[i + 1] = hn::InterleaveUpper(kTag, a, b);
  }
#if HWY_TARGET == HWY_AVX3
#pragma GCC unroll 4
  for (const Index i : {0, 1, 4, 5}) {
    const Real a = rows[i], b = rows[i + 2];
    rows[i] = hn::OddEvenBlocks(hn::SwapAdjacentBlocks(b), a);
    rows[i + 2] = hn::OddEvenBlocks(b, hn::SwapAdjacentBlocks(a));
  }
#endif
#if HWY_TARGET <= HWY_AVX2
#pragma GCC unroll 4
  for (Index i = 0; i < kWidth / 2; ++i) {
    const Real a = rows[i], b = rows[i + kWidth / 2];
    rows[i] = hn::ConcatLowerLower(kTag, b, a);
    rows[i + kWidth / 2] = hn::ConcatUpperUpper(kTag, b, a);
  }
#endif
#endif
}

// to(i)[j] = from(j)[i] for i and j below kLaneCount.
template <class From, class To>
HWY_INLINE void transpose_square(const From& from, const To& to) {
  for (Index i = 0; i < kLaneCount; i += kWidth)
    for (Index j = 0; j < kLaneCount; j += kWidth) {
      Real rows[kWidth];
#pragma GCC unroll 8
      for (Index n = 0; n < kWidth; ++n) rows[n] = load_real(from(j + n) + i);
      transpose(rows);
#pragma GCC unroll 8
      for (Index n = 0; n < kWidth; ++n) store(rows[n], to(i + n) + j);
    }
}

// Lane n of the result is the sum of the kWidth values at from + n * kLaneCount, added in pairs.
HWY_INLINE Real sum_each_vector(const double* from) {
  Real rows[kWidth];
#pragma GCC unroll 8
  for (Index n = 0; n < kWidth; ++n) rows[n] = load_real(from + n * kLaneCount);
#if HWY_TARGET != HWY_SCALAR
#pragma GCC unroll 4
  for (Index n = 0; n < kWidth; n += 2)
    rows[n] = hn::InterleaveLower(kTag, rows[n], rows[n + 1]) +
              hn::InterleaveUpper(kTag, rows[n], rows[n + 1]);
#if HWY_TARGET == HWY_AVX3
#pragma GCC unroll 2
  for (const Index n : {0, 4})
    rows[n] = hn::OddEvenBlocks(rows[n + 2], rows[n]) +
              hn::SwapAdjacentBlocks(hn::OddEvenBlocks(rows[n], rows[n + 2]));
#endif
#if HWY_TARGET <= HWY_AVX2
  rows[0] = hn::ConcatLowerLower(kTag, rows[kWidth / 2], rows[0]) +
            hn::ConcatUpperUpper(kTag, rows[kWidth / 2], rows[0]);
#endif
#endif
  return rows[0];
}

// to[n] = the sum of row n of a packed square, as ((0 + 1) + (2 + 3)) + ((4 + 5) + (6 + 7)) at
// every vector width.
HWY_INLINE void sum_rows(const double* square, double* to) {
  constexpr Index kParts = kLaneCount / kWidth;
  for (Index n = 0; n < kLaneCount; n += kWidth) {
    Real parts[kParts];
#pragma GCC unroll 8
    for (Index part = 0; part < kParts; ++part)
      parts[part] = sum_each_vector(square + n * kLaneCount + part * kWidth);
#pragma GCC unroll 4
    for (Index step = 1; step < kParts; step *= 2)
#pragma GCC unroll 4
      for (Index part = 0; part < kParts; part += 2 * step) parts[part] += parts[part + step];
    store(parts[0], to + n);
  }
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::lanes
HWY_AFTER_NAMESPACE();

#endif
