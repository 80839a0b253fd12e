// Complex arithmetic on the lanes of a bundle, compiled once for each Highway target.
#if defined(MILLRACE_TRANSFORM_COMPLEX_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_TRANSFORM_COMPLEX_INL
#undef MILLRACE_TRANSFORM_COMPLEX_INL
#else
#define MILLRACE_TRANSFORM_COMPLEX_INL
#endif

#include <hwy/highway.h>

#include "kernels/fft/bundle.hpp"
#include "kernels/fused-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::lanes {

namespace hn = hwy::HWY_NAMESPACE;
inline constexpr hn::ScalableTag<double> kTag;
using Real = hn::Vec<hn::ScalableTag<double>>;

// The lanes that one vector holds. A kernel covers a bundle in kLaneCount / kWidth turns.
inline constexpr Index kWidth = hn::MaxLanes(kTag);

HWY_INLINE Real all(double value) { return hn::Set(kTag, value); }
// The empty statement keeps the value in a register. GCC would often pass it through the stack.
HWY_INLINE Real load_real(const double* from) {
  Real value = hn::Load(kTag, from);
  asm("" : "+v"(value.raw));
  return value;
}
HWY_INLINE void store(Real value, double* to) { hn::Store(value, kTag, to); }

// Steps a pointer, and hides how from GCC, which would keep a pointer for every step instead.
template <class T>
HWY_INLINE void advance(T*& pointer, Index step) {
  pointer += step;
  asm("" : "+r"(pointer));
}

struct Complex {
  Real re, im;
};

HWY_INLINE Complex zero() { return {all(0), all(0)}; }
HWY_INLINE Complex load(const double* from) {
  return {load_real(from), load_real(from + kLaneCount)};
}
HWY_INLINE void store(Complex value, double* to) {
  store(value.re, to);
  store(value.im, to + kLaneCount);
}

HWY_INLINE Complex operator+(Complex a, Complex b) { return {a.re + b.re, a.im + b.im}; }
HWY_INLINE Complex operator-(Complex a, Complex b) { return {a.re - b.re, a.im - b.im}; }
HWY_INLINE Complex operator*(Real a, Complex b) { return {a * b.re, a * b.im}; }
HWY_INLINE Complex conjugate(Complex a) { return {a.re, hn::Neg(a.im)}; }

// a + i b and a - i b.
HWY_INLINE Complex plus_i(Complex a, Complex b) { return {a.re - b.im, a.im + b.re}; }
HWY_INLINE Complex minus_i(Complex a, Complex b) { return {a.re + b.im, a.im - b.re}; }

// a b + c and c - a b.
HWY_INLINE Complex plus_times(Complex c, Real a, Complex b) {
  return {multiply_add(a, b.re, c.re), multiply_add(a, b.im, c.im)};
}
HWY_INLINE Complex minus_times(Complex c, Real a, Complex b) {
  return {negated_multiply_add(a, b.re, c.re), negated_multiply_add(a, b.im, c.im)};
}

// c + i a b and c - i a b.
HWY_INLINE Complex plus_i_times(Complex c, Real a, Complex b) {
  return {negated_multiply_add(a, b.im, c.re), multiply_add(a, b.re, c.im)};
}
HWY_INLINE Complex minus_i_times(Complex c, Real a, Complex b) {
  return {multiply_add(a, b.im, c.re), negated_multiply_add(a, b.re, c.im)};
}

// a w and a conj(w), where w is the pair factor[0] + i factor[1].
HWY_INLINE Complex times(Complex a, const double* factor) {
  return plus_i_times(all(factor[0]) * a, all(factor[1]), a);
}
HWY_INLINE Complex times_conjugate(Complex a, const double* factor) {
  return minus_i_times(all(factor[0]) * a, all(factor[1]), a);
}

HWY_INLINE void prefetch_bundle(const double* bundle) {
  __builtin_prefetch(bundle, 0, 2);
  __builtin_prefetch(bundle + kLaneCount, 0, 2);
}

// Spreads a prefetch evenly over `work` units of a kernel's work.
class Pacer {
 public:
  Pacer(const Prefetch& prefetch, Index work)
      : lines_(prefetch.lines), next_(prefetch.first), count_(prefetch.count), work_(work) {}

  HWY_INLINE void advance(Index done) {
    for (credit_ += count_ * done; credit_ >= work_; credit_ -= work_, ++next_)
      prefetch_bundle(lines_->first[next_ % kLaneCount] + next_ / kLaneCount * lines_->stride);
  }

 private:
  const BundleLines* lines_;
  std::size_t next_;
  Index count_, work_, credit_ = 0;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::lanes
HWY_AFTER_NAMESPACE();

#endif
