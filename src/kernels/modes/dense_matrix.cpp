#include "kernels/modes/dense_matrix.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/modes/dense_matrix.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/dispatch.hpp"
#include "kernels/lanes/complex-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

HWY_INLINE Index place_of(Index size, std::size_t row, Index column) {
  constexpr Index kRows = kPanelRows;
  return (row / kRows * round_up(size, kRows) + column) * kRows + row % kRows;
}

template <class Real, bool kTransposed>
HWY_NOINLINE void apply_form(Index size, const Real* panels, const Range* used, const Real* from,
                             Real* to) {
  using namespace lanes;
  constexpr Index kRows = kPanelRows, kElement = kQuadOf<Real>;
  // As many sums as fit in the registers, with room for their operands.
  constexpr Index kVectors = kWidth<Real> == kVectorValues<Real> ? 4 : 2;
  const Index panel_size = place_of(size, kRows, 0);
  for (Index first = 0; first < size; first += kRows)
    for (Index at = 0; at < kElement; at += kVectors * kWidth<Real>) {
      Vector<Real> sums[kRows * kVectors];
#pragma GCC unroll 24
      for (Vector<Real>& sum : sums) sum = all<Real>(0);
      const Range columns = used[first / kRows];
      const Real* entries = panels + (kTransposed ? place_of(size, columns.begin, first)
                                                  : place_of(size, first, columns.begin));
      Index left_in_panel = kRows - columns.begin % kRows;
      for (Index column = columns.begin; column < columns.end; ++column) {
#pragma GCC unroll 24
        for (Index n = 0; n < kRows * kVectors; ++n)
          sums[n] = multiply_add(
              all(entries[n / kVectors * (kTransposed ? kRows : 1)]),
              load_real(from + column * kElement + at + n % kVectors * kWidth<Real>), sums[n]);
        entries += kTransposed ? 1 : kRows;
        if (!kTransposed || --left_in_panel > 0) continue;
        // The next rows' entries follow these. The processor does not foresee jumps between panels.
        for (Index n = 0; at == 0 && n < kRows * kRows; n += kVectorValues<Real>)
          __builtin_prefetch(entries + kRows * kRows + n, 0, 2);
        entries += panel_size - kRows;
        left_in_panel = kRows;
      }
#pragma GCC unroll 24
      for (Index n = 0; n < kRows * kVectors; ++n)
        if (const Index row = first + n / kVectors; row < size)
          store(sums[n], to + row * kElement + at + n % kVectors * kWidth<Real>);
    }
}

template <class Real>
void apply_panels(bool transposed, Index size, const Real* panels, const Range* used,
                  const Real* from, Real* to) {
  (transposed ? apply_form<Real, true> : apply_form<Real, false>)(size, panels, used, from, to);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
DenseMatrix<Real>::DenseMatrix(Index size, const std::function<void(const Setter&)>& fill)
    : size_(size) {
  BufferOf<Real> panels(round_up(size, kPanelRows) * round_up(size, kPanelRows));
  std::vector<Range> columns(ceil_div(size, kPanelRows)), rows = columns;
  const auto include = [](Range& used, Index n) {
    used = {used.empty() ? n : std::min(used.begin, n), std::max(used.end, n + 1)};
  };
  fill([&](Index row, Index column, Real value) {
    panels[HWY_STATIC_DISPATCH(place_of)(size, row, column)] = value;
    if (value == 0) return;
    include(columns[row / kPanelRows], column);
    include(rows[column / kPanelRows], row);
  });
  panels_ = std::move(panels);
  used_ = {std::move(columns), std::move(rows)};
}

template <class Real>
void DenseMatrix<Real>::apply(Form form, const Real* from, Real* to) const {
  const bool transposed = form == Form::transposed;
  MILLRACE_CHOSEN(apply_panels<Real>)
  (transposed, size_, panels_.data(), used_[transposed ? 1 : 0].data(), from, to);
}

template class DenseMatrix<double>;
template class DenseMatrix<float>;

}  // namespace millrace::inline kernels
#endif
