// The Poisson solve of a projection:
//
//   weight(y) (d2/dx2 + d2/dz2) p + d2p/dy2 = r,
//
// in second differences, periodic in x and z, and with no flux through the walls.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>

#include "base/bit_sum.hpp"
#include "grid/view.hpp"
#include "messages/team.hpp"

namespace millrace::inline pressure {

// The first cells of planes of other arrays of the block, or nulls.
template <class Real>
using WantedPlanes = std::array<const Real*, 2>;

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
  // theirs as it leaves them, plus sum_of_ghosts_ahead. Throws WrongBits.
  virtual BitSum<Real> solve(std::optional<BitSum<Real>> of_source) = 0;
  void solve() { solve(std::nullopt); }

  // The same in three parts, so that a plane of p can be used while it is in the cache. Only
  // `start` involves other ranks, and the rest may be left undone.
  virtual void start(std::optional<BitSum<Real>> of_source) { sum_ = solve(of_source); }
  // From any of the team's threads. It does nothing to a plane that is finished. Meanwhile it
  // fetches the next plane, and two more that the caller will need.
  virtual void finish_plane(Index /*j*/, int /*thread*/, WantedPlanes<Real> /*wanted*/) {}
  // Once every plane is finished.
  virtual BitSum<Real> finish() { return sum_; }

 private:
  BitSum<Real> sum_ = 0;
};

// For WrongBits.
inline constexpr std::string_view kPressureSource = "the source of the pressure's equation";

// The solver that team.layout names. `weight` has a positive value for each cell in y, and is
// copied. Every rank calls it at the same point. In float, only the surface method exists.
template <class Real>
std::unique_ptr<PressureSolver<Real>> make_pressure_solver(const Grid& grid,
                                                           std::span<const double> weight,
                                                           Team& team);

}  // namespace millrace::inline pressure
