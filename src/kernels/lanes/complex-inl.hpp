// Complex arithmetic on the lanes of a bundle, compiled once for each Highway target.
#if defined(MILLRACE_KERNELS_COMPLEX) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_KERNELS_COMPLEX
#undef MILLRACE_KERNELS_COMPLEX
#else
#define MILLRACE_KERNELS_COMPLEX
#endif

#include <hwy/highway.h>

#include "kernels/fused-inl.hpp"
#include "kernels/lanes/bundle.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::lanes {

namespace hn = hwy::HWY_NAMESPACE;
template <class Real>
inline constexpr hn::ScalableTag<Real> kTag;
template <class Real>
using Vector = hn::Vec<hn::ScalableTag<Real>>;

// The lanes that one vector holds. A kernel with fewer than a bundle has covers it in turns.
template <class Real>
inline constexpr Index kWidth = hn::MaxLanes(kTag<Real>);

template <class Real>
HWY_INLINE Vector<Real> all(Real value) {
  return hn::Set(kTag<Real>, value);
}
// The empty statement keeps the value in a register. GCC would often pass it through the stack.
template <class Real>
HWY_INLINE Vector<Real> load_real(const Real* from) {
  Vector<Real> value = hn::Load(kTag<Real>, from);
#if !HWY_COMPILER_CLANG
  asm("" : "+v"(value.raw));
#endif
  return value;
}
template <class Real>
HWY_INLINE void store(Vector<Real> value, Real* to) {
  hn::Store(value, kTag<Real>, to);
}

// Steps a pointer, and hides how from GCC, which would keep a pointer for every step instead.
template <class T>
HWY_INLINE void advance(T*& pointer, Index step) {
  pointer += step;
  asm("" : "+r"(pointer));
}

template <class Real>
struct Complex {
  Vector<Real> re, im;
};

template <class Real>
HWY_INLINE Complex<Real> zero() {
  return {all<Real>(0), all<Real>(0)};
}
template <class Real>
HWY_INLINE Complex<Real> load(const Real* from) {
  return {load_real(from), load_real(from + kVectorValues<Real>)};
}
template <class Real>
HWY_INLINE void store(Complex<Real> value, Real* to) {
  store(value.re, to);
  store(value.im, to + kVectorValues<Real>);
}

template <class Real>
HWY_INLINE Complex<Real> operator+(Complex<Real> a, Complex<Real> b) {
  return {a.re + b.re, a.im + b.im};
}
template <class Real>
HWY_INLINE Complex<Real> operator-(Complex<Real> a, Complex<Real> b) {
  return {a.re - b.re, a.im - b.im};
}
template <class Real>
HWY_INLINE Complex<Real> operator*(Vector<Real> a, Complex<Real> b) {
  return {a * b.re, a * b.im};
}
template <class Real>
HWY_INLINE Complex<Real> conjugate(Complex<Real> a) {
  return {a.re, hn::Neg(a.im)};
}

// a + i b and a - i b.
template <class Real>
HWY_INLINE Complex<Real> plus_i(Complex<Real> a, Complex<Real> b) {
  return {a.re - b.im, a.im + b.re};
}
template <class Real>
HWY_INLINE Complex<Real> minus_i(Complex<Real> a, Complex<Real> b) {
  return {a.re + b.im, a.im - b.re};
}

// a b + c and c - a b.
template <class Real>
HWY_INLINE Complex<Real> plus_times(Complex<Real> c, Vector<Real> a, Complex<Real> b) {
  return {multiply_add(a, b.re, c.re), multiply_add(a, b.im, c.im)};
}
template <class Real>
HWY_INLINE Complex<Real> minus_times(Complex<Real> c, Vector<Real> a, Complex<Real> b) {
  return {negated_multiply_add(a, b.re, c.re), negated_multiply_add(a, b.im, c.im)};
}

// c + i a b and c - i a b.
template <class Real>
HWY_INLINE Complex<Real> plus_i_times(Complex<Real> c, Vector<Real> a, Complex<Real> b) {
  return {negated_multiply_add(a, b.im, c.re), multiply_add(a, b.re, c.im)};
}
template <class Real>
HWY_INLINE Complex<Real> minus_i_times(Complex<Real> c, Vector<Real> a, Complex<Real> b) {
  return {multiply_add(a, b.im, c.re), negated_multiply_add(a, b.re, c.im)};
}

// a w and a conj(w), where w is the pair factor[0] + i factor[1].
template <class Real>
HWY_INLINE Complex<Real> times(Complex<Real> a, const Real* factor) {
  return plus_i_times(all(factor[0]) * a, all(factor[1]), a);
}
template <class Real>
HWY_INLINE Complex<Real> times_conjugate(Complex<Real> a, const Real* factor) {
  return minus_i_times(all(factor[0]) * a, all(factor[1]), a);
}

template <class Real>
HWY_INLINE void prefetch_bundle(const Real* bundle) {
  __builtin_prefetch(bundle, 0, 2);
  __builtin_prefetch(bundle + kVectorValues<Real>, 0, 2);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::lanes
HWY_AFTER_NAMESPACE();

#endif
