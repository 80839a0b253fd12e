#include "kernels/tridiagonal/dense_matrix.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/tridiagonal/dense_matrix.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/fft/complex-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

HWY_INLINE Index place_of(Index size, std::size_t row, Index column) {
  constexpr Index kRows = DenseMatrix::kPanelRows;
  return (row / kRows * round_up(size, kRows) + column) * kRows + row % kRows;
}

template <bool kTransposed>
HWY_NOINLINE void apply_form(Index size, const double* panels, const Range* used,
                             const double* from, double* to) {
  using namespace lanes;
  constexpr Index kRows = DenseMatrix::kPanelRows, kElement = 2 * kBundle;
  // As many sums as fit in the registers, with room for their operands.
  constexpr Index kVectors = kWidth == kLaneCount ? 4 : 2;
  for (Index first = 0; first < size; first += kRows)
    for (Index at = 0; at < kElement; at += kVectors * kWidth) {
      Real sums[kRows * kVectors];
#pragma GCC unroll 24
      for (Real& sum : sums) sum = all(0);
      const Range columns = used[first / kRows];
      for (Index column = columns.begin; column < columns.end; ++column) {
        const double* const entries =
            panels + (kTransposed ? place_of(size, column, first) : place_of(size, first, column));
#pragma GCC unroll 24
        for (Index n = 0; n < kRows * kVectors; ++n)
          sums[n] = multiply_add(all(entries[n / kVectors * (kTransposed ? kRows : 1)]),
                                 load_real(from + column * kElement + at + n % kVectors * kWidth),
                                 sums[n]);
      }
#pragma GCC unroll 24
      for (Index n = 0; n < kRows * kVectors; ++n)
        if (const Index row = first + n / kVectors; row < size)
          store(sums[n], to + row * kElement + at + n % kVectors * kWidth);
    }
}

void apply_panels(bool transposed, Index size, const double* panels, const Range* used,
                  const double* from, double* to) {
  (transposed ? apply_form<true> : apply_form<false>)(size, panels, used, from, to);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(apply_panels);

void DenseMatrix::set(Index row, Index column, double value) {
  panels_[HWY_STATIC_DISPATCH(place_of)(size_, row, column)] = value;
  if (value == 0) return;
  const auto include = [](Range& used, Index n) {
    used = {used.empty() ? n : std::min(used.begin, n), std::max(used.end, n + 1)};
  };
  include(used_[0][row / kPanelRows], column);
  include(used_[1][column / kPanelRows], row);
}

void DenseMatrix::apply(Form form, const double* from, double* to) const {
  const bool transposed = form == Form::transposed;
  HWY_DYNAMIC_DISPATCH(apply_panels)
  (transposed, size_, panels_.data(), used_[transposed ? 1 : 0].data(), from, to);
}

}  // namespace millrace::inline kernels
#endif
