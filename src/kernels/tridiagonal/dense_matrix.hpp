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

  enum class Form { plain, transposed };

  // Of zeros.
  explicit DenseMatrix(Index size)
      : size_(size), panels_(round_up(size, kPanelRows) * round_up(size, kPanelRows)) {
    used_.fill(std::vector<Range>(ceil_div(size, kPanelRows)));
  }

  // Zeros at either end of a panel's rows or columns cost nothing.
  void set(Index row, Index column, double value);

  // to(row) = sum over rising columns of form(row, column) from(column). An element of either is
  // two adjacent bundles. They may not overlap.
  void apply(Form form, const double* from, double* to) const;

 private:
  Index size_;
  Buffer panels_;
  std::array<std::vector<Range>, 2> used_;  // the columns of each panel, in each form
};

}  // namespace millrace::inline kernels
