#include "pressure/pressure_solver.hpp"

#include "pressure/surface/surface_solver.hpp"
#include "pressure/transposing/transpose_solver.hpp"

namespace millrace::inline pressure {

std::unique_ptr<PressureSolver> make_pressure_solver(const Grid& grid,
                                                     std::span<const double> weight, Team& team) {
  if (team.layout.pressure == PressureMethod::surface)
    return make_surface_solver(grid, weight, team);
  return make_transpose_solver(grid, weight, team);
}

}  // namespace millrace::inline pressure
