// Operations across the lanes of a square of vectors, compiled once for each Highway target.
#if defined(MILLRACE_KERNELS_SQUARES) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_KERNELS_SQUARES
#undef MILLRACE_KERNELS_SQUARES
#else
#define MILLRACE_KERNELS_SQUARES
#endif

#include "kernels/lanes/complex-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::lanes {

#if HWY_TARGET != HWY_SCALAR
// The lower or upper 64 bits of each 128 of a and b, in turn.
template <bool kUpper, class V>
HWY_INLINE V interleave_words(V a, V b) {
  const auto first = hn::BitCast(kTag<double>, a), second = hn::BitCast(kTag<double>, b);
  return hn::BitCast(hn::DFromV<V>(), kUpper ? hn::InterleaveUpper(kTag<double>, first, second)
                                             : hn::InterleaveLower(kTag<double>, first, second));
}

// Transposes each 128 bits of two vectors of doubles, or of four of floats.
template <class Real>
HWY_INLINE void transpose_blocks(Vector<Real>* rows) {
  constexpr auto kLanes = kTag<Real>;
  if constexpr (std::is_same_v<Real, double>) {
    const auto a = rows[0], b = rows[1];
    rows[0] = interleave_words<false>(a, b);
    rows[1] = interleave_words<true>(a, b);
  } else {
    const auto a = hn::InterleaveLower(kLanes, rows[0], rows[1]),
               b = hn::InterleaveLower(kLanes, rows[2], rows[3]),
               c = hn::InterleaveUpper(kLanes, rows[0], rows[1]),
               d = hn::InterleaveUpper(kLanes, rows[2], rows[3]);
    rows[0] = interleave_words<false>(a, b);
    rows[1] = interleave_words<true>(a, b);
    rows[2] = interleave_words<false>(c, d);
    rows[3] = interleave_words<true>(c, d);
  }
}
#endif

// Gives `a` the even blocks of 128 bits of both vectors, and `b` the odd ones.
template <class V>
HWY_INLINE void deal_blocks([[maybe_unused]] V& a, [[maybe_unused]] V& b) {
#if HWY_TARGET == HWY_AVX3
  const auto first = hn::BitCast(kTag<double>, a), second = hn::BitCast(kTag<double>, b);
  a = hn::BitCast(hn::DFromV<V>(),
                  Vector<double>{_mm512_shuffle_f64x2(first.raw, second.raw, 0x88)});
  b = hn::BitCast(hn::DFromV<V>(),
                  Vector<double>{_mm512_shuffle_f64x2(first.raw, second.raw, 0xdd)});
#elif HWY_TARGET == HWY_AVX2
  const V first = a;
  a = hn::ConcatLowerLower(hn::DFromV<V>(), b, first);
  b = hn::ConcatUpperUpper(hn::DFromV<V>(), b, first);
#endif
}

// Transposes kWidth vectors.
template <class Real>
HWY_INLINE void transpose([[maybe_unused]] Vector<Real>* rows) {
#if HWY_TARGET != HWY_SCALAR
  constexpr Index kBlock = 16 / sizeof(Real);
#pragma GCC unroll 4
  for (Index i = 0; i < kWidth<Real>; i += kBlock) transpose_blocks<Real>(rows + i);
#pragma GCC unroll 2
  for (Index step = kBlock; step < kWidth<Real>; step *= 2)
#pragma GCC unroll 8
    for (Index pair = 0; pair < kWidth<Real> / 2; ++pair) {
      const Index i = pair + pair / step * step;
      deal_blocks(rows[i], rows[i + step]);
    }
#endif
}

// to(i)[j] = from(j)[i] for i and j below the lanes of a bundle.
template <class From, class To>
HWY_INLINE void transpose_square(const From& from, const To& to) {
  using Real = std::remove_pointer_t<decltype(to(0))>;
  for (Index i = 0; i < kVectorValues<Real>; i += kWidth<Real>)
    for (Index j = 0; j < kVectorValues<Real>; j += kWidth<Real>) {
      Vector<Real> rows[kWidth<Real>];
#pragma GCC unroll 16
      for (Index n = 0; n < kWidth<Real>; ++n) rows[n] = load_real(from(j + n) + i);
      transpose<Real>(rows);
#pragma GCC unroll 16
      for (Index n = 0; n < kWidth<Real>; ++n) store(rows[n], to(i + n) + j);
    }
}

#if HWY_TARGET == HWY_AVX2
// Lane n of the result is the sum of the vector at from + n * stride, in the order of `sum_runs`.
// Only its last step crosses from one half of a vector to the other, which is dear.
template <class Real, Index kCount = kWidth<Real>>
HWY_INLINE Vector<Real> sum_vectors(const Real* from, Index stride) {
  if constexpr (kCount == 1) {
    return load_real(from);
  } else {
    auto a = sum_vectors<Real, kCount / 2>(from, stride);
    auto b = sum_vectors<Real, kCount / 2>(from + kCount / 2 * stride, stride);
    if constexpr (kCount == kWidth<Real>) {
      deal_blocks(a, b);
      return a + b;
    } else if constexpr (std::is_same_v<Real, double>) {
      return interleave_words<false>(a, b) + interleave_words<true>(a, b);
    } else {
      return Vector<Real>{_mm256_shuffle_ps(a.raw, b.raw, 0x88)} +
             Vector<Real>{_mm256_shuffle_ps(a.raw, b.raw, 0xdd)};
    }
  }
}
#endif

// Lane n of the result is the sum of run n of kRun adjacent values, as ((0 + 1) + (2 + 3)) + ... at
// every vector width.
template <Index kRun, class Real>
HWY_INLINE Vector<Real> sum_runs(const Real* from) {
  if constexpr (kRun == 1) {
    return load_real(from);
#if HWY_TARGET == HWY_AVX2
  } else if constexpr (kRun == 2 * kWidth<Real>) {
    return sum_vectors(from, kRun) + sum_vectors(from + kWidth<Real>, kRun);
#endif
  } else {
    const auto a = sum_runs<kRun / 2>(from), b = sum_runs<kRun / 2>(from + kRun / 2 * kWidth<Real>);
#if HWY_TARGET == HWY_SCALAR
    return a + b;
#else
    return hn::ConcatEven(kTag<Real>, b, a) + hn::ConcatOdd(kTag<Real>, b, a);
#endif
  }
}

// to[n] = the sum of row n of a packed square.
template <class Real>
HWY_INLINE void sum_rows(const Real* square, Real* to) {
  for (Index n = 0; n < kVectorValues<Real>; n += kWidth<Real>)
    store(sum_runs<kVectorValues<Real>>(square + n * kVectorValues<Real>), to + n);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::lanes
HWY_AFTER_NAMESPACE();

#endif
