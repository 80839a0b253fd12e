#include "kernels/transform/dense_matrix.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/transform/dense_matrix.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/transform/complex-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::HWY_NAMESPACE {

void apply_panels(Index size, const double* panels, const double* from, double* to) {
  using namespace lanes;
  constexpr Index kRows = DenseMatrix::kPanelRows, kElement = 2 * kBundle;
  // As many sums as fit in half of the registers.
  constexpr Index kVectors = kWidth == kLaneCount ? 4 : 2;
  for (Index first = 0; first < size; first += kRows)
    for (Index at = 0; at < kElement; at += kVectors * kWidth) {
      Real sums[kRows * kVectors];
#pragma GCC unroll 16
      for (Real& sum : sums) sum = all(0);
      const double* entries = panels + first * size;
      for (Index column = 0; column < size; ++column, entries += kRows) {
#pragma GCC unroll 16
        for (Index n = 0; n < kRows * kVectors; ++n)
          sums[n] = sums[n] + all(entries[n / kVectors]) *
                                  load_real(from + column * kElement + at + n % kVectors * kWidth);
      }
#pragma GCC unroll 16
      for (Index n = 0; n < kRows * kVectors; ++n)
        if (const Index row = first + n / kVectors; row < size)
          store(sums[n], to + row * kElement + at + n % kVectors * kWidth);
    }
}

}  // namespace millrace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace {

HWY_EXPORT(apply_panels);

void DenseMatrix::apply(const double* from, double* to) const {
  HWY_DYNAMIC_DISPATCH(apply_panels)(size_, panels_.data(), from, to);
}

}  // namespace millrace
#endif
