#include "analysis/sampling/cell_sums.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "analysis/sampling/cell_sums.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "analysis/statistics/plane_total-inl.hpp"
#include "base/dispatch.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline analysis::HWY_NAMESPACE {

template <class Real>
HWY_FLATTEN void add_cells(const CellLine<Real>& line, double* sums) {
  using Tag = hn::CappedTag<double, kVectorDoubles>;
  using Vector = hn::Vec<Tag>;
  constexpr Tag kTag;
  const auto all = [&](double value) HWY_ATTR { return hn::Set(kTag, value); };
  const Index cells = line.cells, count = line.signals, scalars = count - kSignalsOfFlow;
  const Index values = count + std::ssize(kProductsOfFlow) + kProductsOfScalar * scalars;
  for (std::size_t i = 0; i < static_cast<std::size_t>(cells); i += hn::MaxLanes(kTag)) {
    const auto read = [&](const Real* first) HWY_ATTR { return Around<Tag, Real>{first + i}(); };
    const auto add = [&](Vector value, double* to)
                         HWY_ATTR { hn::Store(hn::Load(kTag, to) + value, kTag, to); };
    double* const to = sums + place_of_sum(static_cast<Index>(i), values);
    Vector signals[kSignalsOfFlow];
#pragma GCC unroll 3
    for (int c = 0; c < kComponents; ++c) {
      const Vector lower = read(line.behind[c]), upper = read(line.ahead[c]);
      signals[kOfU + c] = all(line.profiles[kOfU + c]) + (upper + lower) * all(0.5);
      signals[kRiseOfU + c] = (upper - lower) * all(0.5);
    }
    const Vector newer = read(line.p);
    signals[kOfP] =
        all(line.profiles[kOfP]) + newer + all(line.p_weight) * (newer - read(line.p_before));
#pragma GCC unroll 7
    for (Index n = 0; n < kSignalsOfFlow; ++n) add(signals[n], to + n * kVectorDoubles);

    double* products = to + count * kVectorDoubles;
    const auto add_product = [&](Vector product) HWY_ATTR {
      add(product, products);
      products += kVectorDoubles;
    };
#pragma GCC unroll 7
    for (const auto [a, b] : kProductsOfFlow) {
      const Vector product = signals[a] * signals[b];
      add_product(a == b && a < kOfP ? product + squared(signals[kRiseOfU + a]) : product);
    }
    for (Index n = 0; n < scalars; ++n) {
      const Vector scalar = all(line.profiles[kSignalsOfFlow + n]) + read(line.scalars[n]);
      add(scalar, to + (kSignalsOfFlow + n) * kVectorDoubles);
#pragma GCC unroll 3
      for (int c = 0; c < kComponents; ++c) add_product(scalar * signals[kOfU + c]);
      add_product(squared(scalar));
    }
  }
}

}  // namespace millrace::inline analysis::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline analysis {

template <class Real>
void add_cells(const CellLine<Real>& line, double* sums) {
  MILLRACE_CHOSEN(add_cells<Real>)(line, sums);
}
MILLRACE_IN_BOTH_PRECISIONS(add_cells);

}  // namespace millrace::inline analysis
#endif
