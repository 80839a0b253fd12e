// The method that sends only the faces of blocks.
#pragma once

#include "pressure/pressure_solver.hpp"

namespace millrace::inline pressure {

template <class Real>
std::unique_ptr<PressureSolver<Real>> make_surface_solver(const Grid& grid,
                                                          std::span<const double> weight,
                                                          Team& team, int spare_bits);

}  // namespace millrace::inline pressure
