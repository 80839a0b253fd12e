#include "kernels/fft/fft_passes.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/fft/fft_passes.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/dispatch.hpp"
#include "kernels/fft/butterflies-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::lanes {
namespace {

// Spreads a prefetch evenly over `work` units of a kernel's work.
template <class Real>
class Pacer {
 public:
  Pacer(const Prefetch<Real>& prefetch, Index work)
      : lines_(prefetch.lines), next_(prefetch.first), count_(prefetch.count), work_(work) {}

  HWY_INLINE void advance(Index done) {
    for (credit_ += count_ * done; credit_ >= work_; credit_ -= work_, ++next_)
      prefetch_bundle(lines_->first[next_ % kLines] + next_ / kLines * lines_->stride);
  }

 private:
  static constexpr Index kLines = BundleLinesOf<Real>::kCount;

  const BundleLinesOf<Real>* lines_;
  std::size_t next_;
  Index count_, work_, credit_ = 0;
};

// A forward pass twiddles a butterfly's inputs, and an inverse pass its outputs. The inverse
// butterfly is the forward one with real and imaginary parts exchanged.
template <class Real, bool kInverse, bool kTwiddled>
HWY_INLINE Complex<Real> get_leg(const Real* from, const Real* twiddles, Index r) {
  const Complex<Real> value = load(from);
  if (kInverse) return {value.im, value.re};
  return kTwiddled && r > 0 ? times(value, twiddles + 2 * (r - 1)) : value;
}

template <class Real, bool kInverse, bool kTwiddled>
HWY_INLINE void put_leg(Complex<Real> value, Real* to, const Real* twiddles, Index r) {
  if (!kInverse) return store(value, to);
  const Complex<Real> plain{value.im, value.re};
  store(kTwiddled && r > 0 ? times_conjugate(plain, twiddles + 2 * (r - 1)) : plain, to);
}

// A prime radix that is not unrolled, as in odd_butterfly.
template <class Real>
HWY_INLINE void large_butterfly(Complex<Real>* x, Index radix, const Real* roots) {
  const Index pairs = radix / 2;
  Complex<Real> sums[kLargestRadix / 2], gaps[kLargestRadix / 2];
  const Complex<Real> first = x[0];
  Complex<Real> total = first;
  for (Index n = 0; n < pairs; ++n) {
    const Complex<Real> near = x[n + 1], far = x[radix - 1 - n];
    sums[n] = near + far;
    gaps[n] = near - far;
    total = total + sums[n];
  }
  x[0] = total;
  for (Index r = 0; r < pairs; ++r) {
    const Real* root = roots + 2 * pairs * r;
    Complex<Real> even = first, odd = zero<Real>();
    for (Index n = 0; n < pairs; ++n) {
      even = plus_times(even, all(root[2 * n]), sums[n]);
      odd = plus_times(odd, all(root[2 * n + 1]), gaps[n]);
    }
    x[r + 1] = plus_i(even, odd);
    x[radix - 1 - r] = minus_i(even, odd);
  }
}

// Some adjacent runs of one pass.
template <class Real>
struct Runs {
  const FftPass<Real>& pass;
  Index first, count;
  BundlesOf<Real> from, to;  // of the whole transform
};

// kRadix 0 stands for any that is not unrolled.
template <class Real, Index kRadix, bool kInverse, bool kTwiddled>
HWY_INLINE void run_butterfly(const FftPass<Real>& pass, BundlesOf<Real> from, BundlesOf<Real> to,
                              const Real* twiddles) {
  const Index radix = kRadix > 0 ? kRadix : pass.radix;
  Complex<Real> x[kRadix > 0 ? kRadix : kLargestRadix];
#pragma GCC unroll 13
  for (Index r = 0; r < radix; ++r, advance(from.first, from.stride))
    x[r] = get_leg<Real, kInverse, kTwiddled>(from.first, twiddles, r);
  if constexpr (kRadix > 0) {
    butterfly(x);
  } else {
    large_butterfly(x, radix, pass.roots.data());
  }
#pragma GCC unroll 13
  for (Index r = 0; r < radix; ++r, advance(to.first, to.stride))
    put_leg<Real, kInverse, kTwiddled>(x[r], to.first, twiddles, r);
}

template <class Real, Index kRadix, bool kInverse, bool kTwiddled>
HWY_NOINLINE void run_radix(const Runs<Real>& runs, Pacer<Real>& pacer) {
  const Index radix = kRadix > 0 ? kRadix : runs.pass.radix, part = runs.pass.span / radix;
  const Index from_leg = part * runs.from.stride, to_leg = part * runs.to.stride;
  Real* from = runs.from[runs.first * runs.pass.span];
  Real* to = runs.to[runs.first * runs.pass.span];
  const Real* twiddles = runs.pass.twiddles.data() + runs.first * 2 * (radix - 1);
  for (Index left = runs.count * part, in_run = part; left > 0; --left) {
    pacer.advance(radix);
#pragma GCC unroll 1
    for (Index lane = 0; lane < kVectorValues<Real>; lane += kWidth<Real>)
      run_butterfly<Real, kRadix, kInverse, kTwiddled>(runs.pass, {from + lane, from_leg},
                                                       {to + lane, to_leg}, twiddles);
    from += runs.from.stride;
    to += runs.to.stride;
    if (--in_run > 0) continue;
    in_run = part;
    from += (radix - 1) * from_leg;
    to += (radix - 1) * to_leg;
    twiddles += 2 * (radix - 1);
  }
}

template <class Real, bool kInverse, bool kTwiddled, Index... kRadix>
constexpr auto table_of(std::integer_sequence<Index, kRadix...> /*radices*/) {
  return std::array{&run_radix<Real, (kRadix > 1 ? kRadix : 0), kInverse, kTwiddled>...};
}

template <class Real, bool kInverse, bool kTwiddled>
void run_any_radix(const Runs<Real>& runs, Pacer<Real>& pacer) {
  static constexpr auto kTable = table_of<Real, kInverse, kTwiddled>(
      std::make_integer_sequence<Index, kLargestUnrolled + 1>{});
  kTable[runs.pass.radix <= kLargestUnrolled ? runs.pass.radix : 0](runs, pacer);
}

// Only the first pass to run reads `from`, and only the last writes `to`.
template <class Real, bool kInverse>
struct Schedule {
  // This many bundles stay in the first-level cache from one pass to the next.
  static constexpr Index kLongestCached = 200;

  std::span<const FftPass<Real>> passes;
  BundlesOf<Real> from, work, to;
  Pacer<Real> pacer;

  // Takes `count` runs through this pass and the finer ones, one by one if they are long.
  void run(std::size_t level, Index first, Index count) {
    const FftPass<Real>& pass = passes[level];
    if (count > 1 && count * pass.span > kLongestCached && level + 1 < passes.size()) {
      for (Index n = first; n < first + count; ++n) run(level, n, 1);
      return;
    }
    const bool coarsest = level == 0, finest = level + 1 == passes.size();
    if (kInverse && !finest) run(level + 1, first * pass.radix, count * pass.radix);
    const Runs<Real> runs{pass, first, count, (kInverse ? finest : coarsest) ? from : work,
                          (kInverse ? coarsest : finest) ? to : work};
    if (pass.first_run_plain && first + count == 1) {
      run_any_radix<Real, kInverse, false>(runs, pacer);
    } else {
      run_any_radix<Real, kInverse, true>(runs, pacer);
    }
    if (!kInverse && !finest) run(level + 1, first * pass.radix, count * pass.radix);
  }
};

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE::lanes

namespace millrace::inline kernels::HWY_NAMESPACE {

template <class Real>
void fft_passes(std::span<const FftPass<Real>> passes, bool inverse, BundlesOf<Real> from,
                BundlesOf<Real> to, Real* scratch, const Prefetch<Real>& prefetch) {
  using namespace lanes;
  if (passes.empty()) {
    if (from.first != to.first) std::copy_n(from[0], kBundleOf<Real>, to[0]);
    return;
  }
  const BundlesOf<Real> work = to.stride == kBundleOf<Real> ? to : BundlesOf<Real>{scratch};
  const Pacer<Real> pacer(prefetch, passes[0].span * std::ssize(passes));
  if (inverse) return Schedule<Real, true>{passes, from, work, to, pacer}.run(0, 0, 1);
  Schedule<Real, false>{passes, from, work, to, pacer}.run(0, 0, 1);
}

template <class Real>
void multiply(const Table<Real>& factors, bool conjugated, BundlesOf<Real> from,
              BundlesOf<Real> to) {
  using namespace lanes;
  const Index count = static_cast<Index>(factors.size()) / 2;
  for (Index n = 0; n < count; ++n) {
    const Real factor[] = {factors[2 * n], conjugated ? -factors[2 * n + 1] : factors[2 * n + 1]};
    for (Index lane = 0; lane < kVectorValues<Real>; lane += kWidth<Real>)
      store(times(load(from[n] + lane), factor), to[n] + lane);
  }
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
void run_fft_passes(std::span<const FftPass<Real>> passes, bool inverse, BundlesOf<Real> from,
                    BundlesOf<Real> to, Real* scratch, const Prefetch<Real>& prefetch) {
  MILLRACE_CHOSEN(fft_passes<Real>)(passes, inverse, from, to, scratch, prefetch);
}

template <class Real>
void multiply_bundles(const Table<Real>& factors, bool conjugated, BundlesOf<Real> from,
                      BundlesOf<Real> to) {
  MILLRACE_CHOSEN(multiply<Real>)(factors, conjugated, from, to);
}

MILLRACE_IN_BOTH_PRECISIONS(run_fft_passes);
MILLRACE_IN_BOTH_PRECISIONS(multiply_bundles);

}  // namespace millrace::inline kernels
#endif
