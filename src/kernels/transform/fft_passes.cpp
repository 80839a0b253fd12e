#include "kernels/transform/fft_passes.hpp"

#include <numbers>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/transform/fft_passes.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/transform/complex-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::HWY_NAMESPACE::lanes {
namespace {

// The inputs and outputs of one butterfly. A forward pass twiddles its inputs, and an inverse pass
// its outputs. The inverse butterfly is the forward one with real and imaginary parts exchanged.
template <bool kInverse, bool kTwiddled>
struct Legs {
  Bundles from, to;
  const double* twiddles;

  HWY_INLINE Complex get(Index r) const {
    const Complex value = load(from[r]);
    if (kInverse) return {value.im, value.re};
    return kTwiddled && r > 0 ? times(value, twiddles + 2 * (r - 1)) : value;
  }
  HWY_INLINE void put(Index r, Complex value) const {
    if (!kInverse) return store(value, to[r]);
    const Complex plain{value.im, value.re};
    store(kTwiddled && r > 0 ? times_conjugate(plain, twiddles + 2 * (r - 1)) : plain, to[r]);
  }
};

struct Four {
  Complex x0, x1, x2, x3;
};

HWY_INLINE Four transform4(Complex x0, Complex x1, Complex x2, Complex x3) {
  const Complex even_sum = x0 + x2, even_gap = x0 - x2, odd_sum = x1 + x3, odd_gap = x1 - x3;
  return {even_sum + odd_sum, minus_i(even_gap, odd_gap), even_sum - odd_sum,
          plus_i(even_gap, odd_gap)};
}

template <class Legs>
HWY_INLINE void butterfly8(const Legs& legs) {
  const Four even = transform4(legs.get(0), legs.get(2), legs.get(4), legs.get(6));
  const Four odd = transform4(legs.get(1), legs.get(3), legs.get(5), legs.get(7));
  const Real half_root = all(std::numbers::sqrt2 / 2);
  const Complex first = half_root * minus_i(odd.x1, odd.x1);
  const Complex third = half_root * plus_i(odd.x3, odd.x3);
  legs.put(0, even.x0 + odd.x0);
  legs.put(4, even.x0 - odd.x0);
  legs.put(1, even.x1 + first);
  legs.put(5, even.x1 - first);
  legs.put(2, minus_i(even.x2, odd.x2));
  legs.put(6, plus_i(even.x2, odd.x2));
  legs.put(3, even.x3 - third);
  legs.put(7, even.x3 + third);
}

// An odd radix, from the sums and differences of opposite inputs. kRadix 0 stands for any.
template <Index kRadix, class Legs>
HWY_INLINE void odd_butterfly(const Legs& legs, Index radix, const double* roots) {
  constexpr Index kMostPairs = (kRadix > 0 ? kRadix : Fft::kLargestRadix) / 2;
  const Index pairs = radix / 2;
  Complex sums[kMostPairs], gaps[kMostPairs];
  const Complex first = legs.get(0);
  Complex total = first;
#pragma GCC unroll 3
  for (Index n = 0; n < pairs; ++n) {
    const Complex near = legs.get(n + 1), far = legs.get(radix - 1 - n);
    sums[n] = near + far;
    gaps[n] = near - far;
    total = total + sums[n];
  }
  legs.put(0, total);
#pragma GCC unroll 3
  for (Index r = 0; r < pairs; ++r) {
    const double* root = roots + 2 * pairs * r;
    Complex even = first + all(root[0]) * sums[0], odd = all(root[1]) * gaps[0];
#pragma GCC unroll 2
    for (Index n = 1; n < pairs; ++n) {
      even = even + all(root[2 * n]) * sums[n];
      odd = odd + all(root[2 * n + 1]) * gaps[n];
    }
    legs.put(r + 1, plus_i(even, odd));
    legs.put(radix - 1 - r, minus_i(even, odd));
  }
}

template <Index kRadix, class Legs>
HWY_INLINE void butterflies(Legs legs, Index radix, const double* roots) {
  for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
    if constexpr (kRadix == 2) {
      const Complex x0 = legs.get(0), x1 = legs.get(1);
      legs.put(0, x0 + x1);
      legs.put(1, x0 - x1);
    } else if constexpr (kRadix == 4) {
      const Four result = transform4(legs.get(0), legs.get(1), legs.get(2), legs.get(3));
      legs.put(0, result.x0);
      legs.put(1, result.x1);
      legs.put(2, result.x2);
      legs.put(3, result.x3);
    } else if constexpr (kRadix == 8) {
      butterfly8(legs);
    } else {
      odd_butterfly<kRadix>(legs, radix, roots);
    }
    legs.from.first += kWidth;
    legs.to.first += kWidth;
  }
}

template <Index kRadix, bool kInverse>
void run_radix(const Fft::Pass& pass, Index size, Bundles from, Bundles to, Prefetch prefetch) {
  const Index radix = kRadix > 0 ? kRadix : pass.radix, span = pass.span, part = span / radix;
  const Index from_leg = part * from.stride, to_leg = part * to.stride;
  const double* twiddles = pass.twiddles.data();
  const double* const roots = pass.roots.data();
  const bool first_run_plain = pass.first_run_plain;
  Index credit = 0;
  for (Index run = 0; run < size; run += span, twiddles += 2 * (radix - 1))
    for (Index n = run; n < run + part; ++n) {
      for (credit += prefetch.count * radix; credit >= size; credit -= size) {
        prefetch_bundle(prefetch.next.first);
        prefetch.next = prefetch.next.from(1);
      }
      const Bundles inputs{from[n], from_leg}, outputs{to[n], to_leg};
      if (run == 0 && first_run_plain) {
        butterflies<kRadix>(Legs<kInverse, false>{inputs, outputs}, radix, roots);
      } else {
        butterflies<kRadix>(Legs<kInverse, true>{inputs, outputs, twiddles}, radix, roots);
      }
    }
}

template <bool kInverse>
void run_direction(const Fft::Pass& pass, Index size, Bundles from, Bundles to, Prefetch prefetch) {
  switch (pass.radix) {
    case 2:
      return run_radix<2, kInverse>(pass, size, from, to, prefetch);
    case 3:
      return run_radix<3, kInverse>(pass, size, from, to, prefetch);
    case 4:
      return run_radix<4, kInverse>(pass, size, from, to, prefetch);
    case 5:
      return run_radix<5, kInverse>(pass, size, from, to, prefetch);
    case 7:
      return run_radix<7, kInverse>(pass, size, from, to, prefetch);
    case 8:
      return run_radix<8, kInverse>(pass, size, from, to, prefetch);
    default:
      return run_radix<0, kInverse>(pass, size, from, to, prefetch);
  }
}

}  // namespace
}  // namespace millrace::HWY_NAMESPACE::lanes

namespace millrace::HWY_NAMESPACE {

void fft_pass(const Fft::Pass& pass, bool inverse, Index size, Bundles from, Bundles to,
              Prefetch prefetch) {
  if (inverse) return lanes::run_direction<true>(pass, size, from, to, prefetch);
  lanes::run_direction<false>(pass, size, from, to, prefetch);
}

void multiply(const std::vector<double>& factors, bool conjugated, Bundles from, Bundles to) {
  using namespace lanes;
  const Index count = static_cast<Index>(factors.size()) / 2;
  for (Index n = 0; n < count; ++n) {
    const double factor[] = {factors[2 * n], conjugated ? -factors[2 * n + 1] : factors[2 * n + 1]};
    for (Index lane = 0; lane < kLaneCount; lane += kWidth)
      store(times(load(from[n] + lane), factor), to[n] + lane);
  }
}

}  // namespace millrace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace {

HWY_EXPORT(fft_pass);
HWY_EXPORT(multiply);

void run_fft_pass(const Fft::Pass& pass, bool inverse, Index size, Bundles from, Bundles to,
                  Prefetch prefetch) {
  HWY_DYNAMIC_DISPATCH(fft_pass)(pass, inverse, size, from, to, prefetch);
}

void multiply_bundles(const std::vector<double>& factors, bool conjugated, Bundles from,
                      Bundles to) {
  HWY_DYNAMIC_DISPATCH(multiply)(factors, conjugated, from, to);
}

}  // namespace millrace
#endif
