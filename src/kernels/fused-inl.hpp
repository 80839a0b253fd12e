// Fused multiply-adds, rounded once on every target and so with the same bits on all of them.
// Highway's own MulAdd rounds twice where the processor has no such instruction: never call it.
// Highway compiles this once for each target, hence the guard.
#if defined(MILLRACE_KERNELS_FUSED) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_KERNELS_FUSED
#undef MILLRACE_KERNELS_FUSED
#else
#define MILLRACE_KERNELS_FUSED
#endif

#include <hwy/highway.h>

#include <array>

#include "kernels/software_fma.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

// a b + c, on vectors of doubles or floats.
template <class V>
HWY_INLINE V multiply_add(V a, V b, V c) {
  namespace hn = hwy::HWY_NAMESPACE;
#if HWY_NATIVE_FMA
  return hn::MulAdd(a, b, c);
#else
  const hn::DFromV<V> tag;
  std::array<std::array<hn::TFromV<V>, hn::MaxLanes(tag)>, 3> lanes;
  hn::StoreU(a, tag, lanes[0].data());
  hn::StoreU(b, tag, lanes[1].data());
  hn::StoreU(c, tag, lanes[2].data());
  for (std::size_t n = 0; n < lanes[2].size(); ++n)
    lanes[2][n] = software_fma(lanes[0][n], lanes[1][n], lanes[2][n]);
  return hn::LoadU(tag, lanes[2].data());
#endif
}

// c - a b.
template <class V>
HWY_INLINE V negated_multiply_add(V a, V b, V c) {
#if HWY_NATIVE_FMA
  return hwy::HWY_NAMESPACE::NegMulAdd(a, b, c);
#else
  return multiply_add(hwy::HWY_NAMESPACE::Neg(a), b, c);
#endif
}
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
