// The signals of a local average at the centres of a line's cells, and their products.
#pragma once

#include "analysis/statistics/local_shape.hpp"

namespace millrace::inline analysis {

// The fluctuations along one line. A whole vector past its end may be read.
template <class Real>
struct CellLine {
  Index cells = 0, signals = 0;
  std::array<const Real*, kComponents> behind{}, ahead{};  // on the cells' two faces
  // The pressure at the velocity's time is p + p_weight (p - p_before).
  const Real *p = nullptr, *p_before = nullptr;
  double p_weight = 0;
  std::array<const Real*, kMostScalars> scalars{};
  std::array<double, kMostSignals> profiles{};  // what each signal has besides
};

// The sums of a line are in blocks of a widest vector of cells. A block has such a vector for each
// of its `values`: the signals, and then the products.
inline Index place_of_sum(Index cell, Index values) {
  return cell / kVectorDoubles * kVectorDoubles * values + cell % kVectorDoubles;
}

// `sums` are aligned to the widest vector.
template <class Real>
void add_cells(const CellLine<Real>& line, double* sums);

}  // namespace millrace::inline analysis
