#include "pressure/pressure_solver.hpp"

#include "pressure/transposing/transpose_solver.hpp"

namespace millrace::inline pressure {

std::unique_ptr<PressureSolver> make_pressure_solver(const Grid& grid,
                                                     std::span<const double> weight, Team& team) {
  return make_transpose_solver(grid, weight, team);
}

}  // namespace millrace::inline pressure
