// A square real matrix, applied to all the lanes of two bundles at once.
#pragma once

#include <vector>

#include "grid/box.hpp"
#include "kernels/fft/bundle.hpp"

namespace millrace::inline kernels {

class DenseMatrix {
 public:
  // Rows are stored interleaved, this many at a time.
  static constexpr Index kPanelRows = 6;

  // Of zeros.
  explicit DenseMatrix(Index size)
      : size_(size),
        panels_(round_up(size, kPanelRows) * size),
        used_(ceil_div(size, kPanelRows)) {}

  Index size() const { return size_; }
  // Zeros at either end of a panel's rows cost nothing.
  void set(Index row, Index column, double value);

  // to(row) = sum over rising columns of this(row, column) from(column). An element of either is
  // two adjacent bundles. They may not overlap.
  void apply(const double* from, double* to) const;

 private:
  Index size_;
  Buffer panels_;
  std::vector<Range> used_;  // the columns of each panel
};

}  // namespace millrace::inline kernels
