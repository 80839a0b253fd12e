// The method in which only the faces of blocks travel.
#pragma once

#include "pressure/pressure_solver.hpp"

namespace millrace::inline pressure {

std::unique_ptr<PressureSolver> make_surface_solver(const Grid& grid, Team& team);

}  // namespace millrace::inline pressure
