#include "pressure/operator.hpp"

#include "base/error.hpp"
#include "base/portable_math.hpp"
#include "kernels/fft/real_fft.hpp"

namespace millrace::inline pressure {

WallNormalOperator::WallNormalOperator(const Grid& grid, std::span<const double> weight) {
  if (std::ssize(weight) != grid.ny())
    fail<std::logic_error>("the pressure solve needs a weight for each cell in y");
  dy_ = tabulate(grid.ny(), [&](Index j) { return grid.dy(j); });
  mass_ = tabulate(grid.ny(), [&](Index j) { return weight[j] * grid.dy(j); });
  link_ = tabulate(grid.ny() + 1,
                   [&](Index j) { return j == 0 || j == grid.ny() ? 0 : 1 / grid.gap(j); });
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
