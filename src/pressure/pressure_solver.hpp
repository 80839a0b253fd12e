// The Poisson solve of a projection.
#pragma once

#include <memory>

#include "grid/view.hpp"
#include "messages/team.hpp"

namespace millrace::inline pressure {

class PressureSolver {
 public:
  virtual ~PressureSolver() = default;

  // Replaces r, this rank's block of `field`, by p with div(grad(p)) = r: second differences,
  // periodic in x and z, no flux through the walls. r has zero volume mean to round-off. The
  // constant in p is arbitrary but repeatable. Every rank calls it.
  //
  // Each line of `field` is aligned to the widest vector and has room for line_capacity(nx)
  // values, all of which may be overwritten. The ghost lines below and behind the block get
  // their owners' bits. Their corner, those below a wall and all others are left alone.
  virtual void solve(const View& field) = 0;
};

constexpr Index line_capacity(Index nx) { return round_up(nx / 2 + 1, 8) * 2; }

// The solver that team.layout names. Every rank calls it at the same point.
std::unique_ptr<PressureSolver> make_pressure_solver(const Grid& grid, Team& team);

}  // namespace millrace::inline pressure
