// A square real matrix, applied to all the lanes of a quad at once.
#pragma once

#include <functional>

#include "base/table.hpp"
#include "grid/box.hpp"
#include "kernels/lanes/bundle.hpp"

namespace millrace::inline kernels {

// Rows are stored interleaved, this many at a time.
inline constexpr Index kPanelRows = 6;

template <class Real>
class DenseMatrix {
 public:
  enum class Form { plain, transposed };

  // `fill` sets the entries that are not zero. Zeros at either end of a panel's rows or columns
  // cost nothing.
  using Setter = std::function<void(Index row, Index column, Real value)>;
  DenseMatrix(Index size, const std::function<void(const Setter&)>& fill);

  // to(row) = sum over rising columns of form(row, column) from(column). An element of either is
  // a quad. They may not overlap.
  void apply(Form form, const Real* from, Real* to) const;

 private:
  Index size_;
  Table<Real> panels_;
  std::array<Table<Range>, 2> used_;  // the columns of each panel, in each form
};

}  // namespace millrace::inline kernels
