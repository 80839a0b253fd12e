#include "pressure/operator.hpp"

#include "base/error.hpp"
#include "base/portable_math.hpp"
#include "kernels/fft/real_fft.hpp"

namespace millrace::inline pressure {

WallNormalOperator::WallNormalOperator(const Grid& grid, std::span<const double> weight)
    : link_(grid.ny() + 1) {
  if (std::ssize(weight) != grid.ny())
    fail<std::logic_error>("the pressure solve needs a weight for each cell in y");
  for (Index j = 0; j < grid.ny(); ++j) {
    dy_.push_back(grid.dy(j));
    mass_.push_back(weight[j] * grid.dy(j));
  }
  for (Index j = 1; j < grid.ny(); ++j) link_[j] = 1 / grid.gap(j);
}

double shift_of_wavenumber(Index numerator, Index denominator, double spacing) {
  const double wavenumber = 2 * portable::sin_pi(numerator, denominator) / spacing;
  return wavenumber * wavenumber;
}

Buffer streamwise_shifts(const Grid& grid) {
  Buffer shifts(spectrum_bundles(grid.nx) * kLaneCount);
  for (Index k = 0; k < shifts.size(); ++k)
    shifts[k] = shift_of_wavenumber(std::min(k, grid.nx / 2), grid.nx, grid.dx());
  return shifts;
}

}  // namespace millrace::inline pressure
