// The means of u and w over each of a block's planes, across the whole span.
#pragma once

#include <vector>

#include "kernels/flow/projection.hpp"

namespace millrace::inline stepping {

class PlaneMeans {
 public:
  explicit PlaneMeans(Range y) : y_(y), values_(2 * y.size()) {}

  LineTotals at(Index j) const { return {view()(j, 0, 0), view()(j, 0, 1)}; }
  void set(Index j, LineTotals mean) {
    view()(j, 0, 0) = mean.u;
    view()(j, 0, 1) = mean.w;
  }

  // As an array of a save.
  View view() { return View::packed(values_.data(), box()); }
  ConstView view() const { return ConstView::packed(values_.data(), box()); }

 private:
  Box box() const { return {y_, {0, 1}, {0, 2}}; }

  Range y_;
  std::vector<double> values_;
};

}  // namespace millrace::inline stepping
