#include "kernels/tridiagonal/dense_matrix.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/tridiagonal/dense_matrix.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/fft/complex-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

void apply_panels(Index size, const double* panels, const Range* used, const double* from,
                  double* to) {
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
      const double* entries = panels + first * size + columns.begin * kRows;
      for (Index column = columns.begin; column < columns.end; ++column, entries += kRows) {
#pragma GCC unroll 24
        for (Index n = 0; n < kRows * kVectors; ++n)
          sums[n] = multiply_add(all(entries[n / kVectors]),
                                 load_real(from + column * kElement + at + n % kVectors * kWidth),
                                 sums[n]);
      }
#pragma GCC unroll 24
      for (Index n = 0; n < kRows * kVectors; ++n)
        if (const Index row = first + n / kVectors; row < size)
          store(sums[n], to + row * kElement + at + n % kVectors * kWidth);
    }
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(apply_panels);

void DenseMatrix::set(Index row, Index column, double value) {
  panels_[(row / kPanelRows * size_ + column) * kPanelRows + row % kPanelRows] = value;
  if (value == 0) return;
  Range& used = used_[row / kPanelRows];
  used = {used.empty() ? column : std::min(used.begin, column), std::max(used.end, column + 1)};
}

void DenseMatrix::apply(const double* from, double* to) const {
  HWY_DYNAMIC_DISPATCH(apply_panels)(size_, panels_.data(), used_.data(), from, to);
}

}  // namespace millrace::inline kernels
#endif
