#include "base/weighted_sum.hpp"

#include "base/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/weighted_sum.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace millrace::inline base::weighting::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// The last vector ends where the sum does, and may overlap the one before.
template <class Tag>
void sum_in_vectors(Tag tag, std::span<const Weighted> terms, std::span<double> sum) {
  for (std::size_t next = 0; next < sum.size(); next += hn::Lanes(tag)) {
    const std::size_t i = std::min(next, sum.size() - hn::Lanes(tag));
    auto total = hn::Zero(tag);
    for (const Weighted& term : terms)
      total = hn::Add(total, hn::Mul(hn::Set(tag, term.weight), hn::LoadU(tag, term.values + i)));
    hn::StoreU(total, tag, &sum[i]);
  }
}

void sum_weighted(std::span<const Weighted> terms, std::span<double> sum) {
  constexpr hn::ScalableTag<double> kWhole;
  if (sum.size() >= hn::Lanes(kWhole)) return sum_in_vectors(kWhole, terms, sum);
  sum_in_vectors(hn::CappedTag<double, 1>(), terms, sum);
}

}  // namespace millrace::inline base::weighting::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline base {

void weighted_sum(std::span<const Weighted> terms, std::span<double> sum) {
  using namespace weighting;
  MILLRACE_CHOSEN(sum_weighted)(terms, sum);
}

}  // namespace millrace::inline base
#endif
