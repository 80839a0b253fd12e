// Wall-normal viscosity, and the band of planes in which it is implicit.
#pragma once

#include <vector>

#include "grid/grid.hpp"
#include "kernels/flow/velocity.hpp"

namespace millrace::inline stepping {

// nu d2c/dy2 = below (c(j - 1) - c(j)) + above (c(j + 1) - c(j)).
struct Links {
  double below = 0;
  double above = 0;
};

// A row of x - factor L x = r: x(j) = pivot (r(j) + lower x(j - 1)) going up, then
// x(j) += back x(j + 1) going down. `lower` and `upper` are the row's own links, times the factor.
struct Elimination {
  double lower = 0;
  double upper = 0;
  double pivot = 1;

  double back() const { return upper * pivot; }
};

// An influence below this is left out: an eighth of the rounding of the value weighed.
inline constexpr double kNegligible = 0x1p-56;

// A link between two planes is implicit if it is too stiff for the job's longest step. L is the
// sum of the implicit links. The band depends on the case alone, and may be empty.
class Band {
 public:
  Band(const Grid& grid, double viscosity, double longest_step);

  // Whether the link between planes j - 1 and j is implicit. 0 and ny are the walls.
  bool joins(Index j) const { return joins_[j]; }
  bool contains(Index j) const { return joins(j) || joins(j + 1); }

  // The planes of `y` that are linked with plane j, directly or not.
  Range system_around(Index j, Range y) const;

  // Whether an implicit link leads from an end of `part` out of the block `y`, into another block.
  bool leaves(Range part, Range y) const;

  Links links(int component, Index j) const;
  Links implicit_links(int component, Index j) const;

  // Factorises the rows of `y`, taking the unknowns of other planes as zero. rows[j] is plane j's.
  void factorise(int component, double factor, Range y, std::span<Elimination> rows) const;

 private:
  const Grid& grid_;
  double viscosity_;
  std::vector<bool> joins_;
};

// Solves in place for one value a plane. x[j] is plane j's.
void solve_rows(std::span<const Elimination> rows, Range y, std::span<double> x);

}  // namespace millrace::inline stepping
