#include "pressure/pressure_solver.hpp"

#include "base/dispatch.hpp"
#include "base/error.hpp"
#include "pressure/surface/surface_solver.hpp"
#include "pressure/transposing/transpose_solver.hpp"

namespace millrace::inline pressure {

template <class Real>
std::unique_ptr<PressureSolver<Real>> make_pressure_solver(const Grid& grid,
                                                           std::span<const double> weight,
                                                           Team& team, int spare_bits) {
  if (team.layout.pressure == PressureMethod::surface)
    return make_surface_solver<Real>(grid, weight, team, spare_bits);
  if constexpr (std::is_same_v<Real, double>) {
    return make_transpose_solver(grid, weight, team);
  } else {
    fail<BadInput>("the pressure method {} needs double precision", name_of(team.layout.pressure));
  }
}
MILLRACE_IN_BOTH_PRECISIONS(make_pressure_solver);

}  // namespace millrace::inline pressure
