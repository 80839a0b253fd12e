// A square real matrix, applied to all the lanes of two bundles at once.
#pragma once

#include "kernels/transform/bundle.hpp"

namespace millrace {

class DenseMatrix {
 public:
  // Rows are stored interleaved, this many at a time.
  static constexpr Index kPanelRows = 4;

  explicit DenseMatrix(Index size) : size_(size), panels_(round_up(size, kPanelRows) * size) {}

  Index size() const { return size_; }
  double& operator()(Index row, Index column) {
    return panels_[(row / kPanelRows * size_ + column) * kPanelRows + row % kPanelRows];
  }

  // to(row) = sum over rising columns of this(row, column) from(column). An element of either is
  // two adjacent bundles. They may not overlap.
  void apply(const double* from, double* to) const;

 private:
  Index size_;
  Buffer panels_;
};

}  // namespace millrace
