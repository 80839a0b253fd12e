// The methods that transform whole lines in z: transpose4 and transpose2.
#pragma once

#include "pressure/pressure_solver.hpp"

namespace millrace::inline pressure {

std::unique_ptr<PressureSolver> make_transpose_solver(const Grid& grid, Team& team);

}  // namespace millrace::inline pressure
