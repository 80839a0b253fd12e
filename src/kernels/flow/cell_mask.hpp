// Picks some cells out of a sheet's whole rows.
#pragma once

#include <bit>

#include "kernels/flow/sheet.hpp"

namespace millrace::inline kernels {

// For each place of a row, some bits in the cells that count, and zero elsewhere.
template <class Real>
class CellMask {
 public:
  static constexpr BitSum<Real> kWhole = ~BitSum<Real>{0}, kMagnitude = kWhole >> 1;

  void set(Range cells, Index width, BitSum<Real> bits = kWhole) {
    std::fill_n(values_.begin(), width, Real{0});
    std::fill_n(values_.begin() + kMargin + cells.begin, cells.size(), std::bit_cast<Real>(bits));
  }
  const Real* line() const { return values_.data() + kMargin; }

 private:
  alignas(64) std::array<Real, kLongestRow * kVectorValues<Real>> values_;
};

}  // namespace millrace::inline kernels
