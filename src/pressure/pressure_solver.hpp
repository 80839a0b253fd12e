// The Poisson solve of a projection:
//
//   weight(y) (d2/dx2 + d2/dz2) p + d2p/dy2 = r,
//
// in second differences, periodic in x and z, and with no flux through the walls.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/bit_sum.hpp"
#include "grid/view.hpp"
#include "messages/team.hpp"

namespace millrace::inline pressure {

template <class Real>
class PressureSolver {
 public:
  virtual ~PressureSolver() = default;

  // This rank's block, in the solver's own array. It is the same at every call, and each line's
  // first cell is aligned to the widest vector. Write only the block's cells. A whole vector past
  // the end of a line may be read, and holds anything.
  virtual BasicView<Real> field() = 0;

  // Replaces r by p. r has zero volume mean to round-off, and the constant in p is arbitrary but
  // repeatable. Afterwards one ghost cell on each side in x and z, but not the corners, holds the
  // neighbour's value to round-off, though not always its bits. Every rank calls it.
  //
  // It takes the sum of the block's own cells as they were written, if that is known. It returns
  // theirs as it leaves them, plus sum_of_ghosts. Throws WrongBits.
  virtual BitSum<Real> solve(std::optional<BitSum<Real>> of_source) = 0;
  void solve() { solve(std::nullopt); }
};

// For WrongBits.
inline constexpr std::string_view kPressureSource = "the source of the pressure's equation";

// The solver that team.layout names. `weight` has a positive value for each cell in y, and is
// copied. Every rank calls it at the same point. In float, only the surface method exists. Its
// amplitudes travel with `spare_bits` fewer than surface/tolerance.hpp gives them.
template <class Real>
std::unique_ptr<PressureSolver<Real>> make_pressure_solver(const Grid& grid,
                                                           std::span<const double> weight,
                                                           Team& team, int spare_bits = 0);

}  // namespace millrace::inline pressure
