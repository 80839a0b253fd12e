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
BitSum<Real> sum_bits(std::span<const Real> values) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::ScalableTag<Real> tag;
  const std::size_t lanes = hn::Lanes(tag);
  LaneBitSums<hn::ScalableTag<Real>> even;
  LaneBitSums<hn::ScalableTag<Real>> odd;
  std::size_t i = 0;
  for (; i + 2 * lanes <= values.size(); i += 2 * lanes) {
    even.add(hn::LoadU(tag, &values[i]));
    odd.add(hn::LoadU(tag, &values[i + lanes]));
  }
  BitSum<Real> sum = even.total() + odd.total();
  for (const Real value : values.subspan(i)) sum += bits_of(value);
  return sum;
}

}  // namespace millrace::inline base::summing::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline base {

BitSum<double> bit_sum(std::span<const double> values) {
  using namespace summing;
  return MILLRACE_CHOSEN(sum_bits<double>)(values);
}

BitSum<float> bit_sum(std::span<const float> values) {
  using namespace summing;
  return MILLRACE_CHOSEN(sum_bits<float>)(values);
}

}  // namespace millrace::inline base
#endif
