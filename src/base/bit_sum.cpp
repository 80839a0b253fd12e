#include "base/bit_sum.hpp"

#include "base/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/bit_sum.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "base/bit_sum-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline base::summing::HWY_NAMESPACE {

template <class Real>
BitSum<Real> sum_bits(const Real* first, Index count, Index lines, Index stride) {
  namespace hn = hwy::HWY_NAMESPACE;
  constexpr hn::ScalableTag<Real> kTag;
  constexpr Index kLanes = hn::MaxLanes(kTag);
  if (count < kLanes) {
    BitSum<Real> sum = 0;
    for (Index line = 0; line < lines; ++line)
      for (Index i = 0; i < count; ++i) sum += bits_of(first[line * stride + i]);
    return sum;
  }
  // A line's last vector ends where the line does, and may overlap the one before.
  const auto counted_already = hn::FirstN(kTag, round_up(count, kLanes) - count);
  LaneBitSums<hn::ScalableTag<Real>> even;
  LaneBitSums<hn::ScalableTag<Real>> odd;
  for (Index line = 0; line < lines; ++line) {
    const Real* next = first + line * stride;
    const Real* const last = next + count - kLanes;
    for (; last - next > kLanes; next += 2 * kLanes) {
      even.add(hn::LoadU(kTag, next));
      odd.add(hn::LoadU(kTag, next + kLanes));
    }
    if (next < last) even.add(hn::LoadU(kTag, next));
    odd.add(hn::IfThenZeroElse(counted_already, hn::LoadU(kTag, last)));
  }
  return even.total() + odd.total();
}

}  // namespace millrace::inline base::summing::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline base {

template <class Real>
BitSum<Real> bit_sum(const Real* first, Index count, Index lines, Index stride) {
  using namespace summing;
  return MILLRACE_CHOSEN(sum_bits<Real>)(first, count, lines, stride);
}
template BitSum<double> bit_sum(const double*, Index, Index, Index);
template BitSum<float> bit_sum(const float*, Index, Index, Index);

}  // namespace millrace::inline base
#endif
