// The discrete Laplacian, one direction at a time.
#pragma once

#include <span>

#include "base/table.hpp"
#include "grid/grid.hpp"
#include "kernels/tridiagonal/tridiagonal.hpp"

namespace millrace::inline pressure {

// A coupling that has decayed by this factor is below the rounding of what it would be added to.
inline constexpr double kNegligible = 0x1p-54;

// The second difference in y.
class WallNormalOperator {
 public:
  WallNormalOperator(const Grid& grid, std::span<const double> weight);

  Tridiagonal part(Range cells) const {
    return {cells.size(), dy_.data() + cells.begin, mass_.data() + cells.begin,
            link_.data() + cells.begin};
  }
  Tridiagonal whole() const { return part({0, std::ssize(dy_)}); }
  double link(Index face) const { return link_[face]; }

 private:
  Table<double> dy_, mass_, link_;
};

// Minus the eigenvalue of a second difference, for a Fourier mode that turns by
// 2 pi numerator / denominator from one cell to the next.
double shift_of_wavenumber(Index numerator, Index denominator, double spacing);

// The shift of each lane of a line's spectrum. Spare lanes repeat the last.
Buffer streamwise_shifts(const Grid& grid);

}  // namespace millrace::inline pressure
