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

// So many vectors at a time. The last of those runs ends where the sum does, and may overlap the
// one before.
template <std::size_t kVectors, class Tag>
void sum_in_vectors(Tag tag, std::span<const Weighted> terms, std::span<double> sum) {
  constexpr std::size_t kLanes = hn::MaxLanes(Tag());
  for (std::size_t next = 0; next < sum.size(); next += kVectors * kLanes) {
    const std::size_t i = std::min(next, sum.size() - kVectors * kLanes);
    hn::Vec<Tag> totals[kVectors];
#pragma GCC unroll 4
    for (auto& total : totals) total = hn::Zero(tag);
    for (const Weighted& term : terms) {
      const auto weight = hn::Set(tag, term.weight);
#pragma GCC unroll 4
      for (std::size_t n = 0; n < kVectors; ++n)
        totals[n] =
            hn::Add(totals[n], hn::Mul(weight, hn::LoadU(tag, term.values + i + n * kLanes)));
    }
#pragma GCC unroll 4
    for (std::size_t n = 0; n < kVectors; ++n) hn::StoreU(totals[n], tag, &sum[i + n * kLanes]);
  }
}

void sum_weighted(std::span<const Weighted> terms, std::span<double> sum) {
  constexpr hn::ScalableTag<double> kWhole;
  if (sum.size() >= 4 * hn::Lanes(kWhole)) return sum_in_vectors<4>(kWhole, terms, sum);
  if (sum.size() >= hn::Lanes(kWhole)) return sum_in_vectors<1>(kWhole, terms, sum);
  sum_in_vectors<1>(hn::CappedTag<double, 1>(), terms, sum);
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
