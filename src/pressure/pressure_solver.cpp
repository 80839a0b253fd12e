#include "pressure/pressure_solver.hpp"

#include "kernels/transform/real_fft.hpp"
#include "pressure/transpose_solver.hpp"

namespace millrace {

static_assert(line_capacity(14) == spectrum_bundles(14) * kBundle);

std::unique_ptr<PressureSolver> make_pressure_solver(const Grid& grid, Team& team) {
  return make_transpose_solver(grid, team);
}

}  // namespace millrace
