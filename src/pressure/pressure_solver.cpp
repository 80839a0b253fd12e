#include "pressure/pressure_solver.hpp"

#include "kernels/fft/real_fft.hpp"
#include "pressure/surface/surface_solver.hpp"
#include "pressure/transposing/transpose_solver.hpp"

namespace millrace::inline pressure {

static_assert(line_capacity(14) == spectrum_bundles(14) * kBundle);

std::unique_ptr<PressureSolver> make_pressure_solver(const Grid& grid, Team& team) {
  // With one column no line in z is cut, so transpose2 has nothing to transpose.
  if (team.layout.pressure == PressureMethod::surface && team.layout.columns() > 1)
    return make_surface_solver(grid, team);
  return make_transpose_solver(grid, team);
}

}  // namespace millrace::inline pressure
