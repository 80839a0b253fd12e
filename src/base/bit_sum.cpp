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
  constexpr hn::RebindToUnsigned<decltype(kTag)> kBits;
  const auto at = [&](const Real* values)
                      HWY_ATTR { return hn::BitCast(kBits, hn::LoadU(kTag, values)); };
  const Index in_fours = count / (4 * kLanes) * (4 * kLanes), last = count - kLanes;
  LaneBitSums<hn::ScalableTag<Real>> sums;
  for (const Real* line = first; lines > 0; --lines, line += stride) {
    for (const Real *next = line, *end = line + in_fours; next != end; next += 4 * kLanes)
      sums.add(hn::BitCast(
          kTag, (at(next) + at(next + kLanes)) + (at(next + 2 * kLanes) + at(next + 3 * kLanes))));
    if (in_fours == count) continue;
    for (Index i = in_fours; i < last; i += kLanes) sums.add(hn::LoadU(kTag, line + i));
    sums.add(hn::IfThenZeroElse(counted_already, hn::LoadU(kTag, line + last)));
  }
  return sums.total();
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
