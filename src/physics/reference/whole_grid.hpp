// Fields on a whole grid, and their differences, for the reference step.
#pragma once

#include <functional>
#include <vector>

#include "case/case.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline physics {

// A value for each cell, in (y, z, x) order.
using WholeField = std::vector<double>;

namespace reference {

// A cell's (i, j, k), and a move of n cells along an axis.
using Cell = std::array<Index, kComponents>;
inline Cell moved(Cell cell, int axis, Index n) {
  cell[axis] += n;
  return cell;
}

// The advanced fields at one time, in the computing frame: u, v and w, and then the scalars.
struct Level {
  std::vector<WholeField> fields;
  double time = 0;
  WholeField upper_v;  // on the upper wall, if that blows
};

// One row of own x[j] - below x[j - 1] - above x[j + 1] = r.
struct Equation {
  double own, below, above, r;
};

// One of the six sides of a field's control volume.
struct Side {
  Cell neighbour;
  double width;     // of the volume, across that side
  double distance;  // to the neighbour
  double inflow;    // the velocity through it, inwards
};

class WholeGrid {
 public:
  explicit WholeGrid(const Case& given) : settings(given), grid(given.grid) {}

  // Periodic in x and z. A level also has ghosts beyond the walls.
  double at(const WholeField& f, Cell c) const;
  double at(const Level& u, int field, Cell c) const;
  // The ghost at `c` if the cell inside it holds `inside`.
  double ghost(int field, Cell c, double time, double inside) const;
  bool is_beyond_wall(Cell c) const { return c[kV] < 0 || c[kV] == grid.ny(); }

  double length(int axis, Index j) const;  // of a cell
  // The velocity's component along `axis`, at a cell's centre.
  double centred(const WholeField& component, int axis, Cell c) const;
  double div(const Level& u, Cell c) const;
  double grad(const WholeField& p, int axis, Cell c) const;
  // `towards` is -1 or 1.
  Side side(const Level& u, int field, Cell c, int axis, Index towards) const;

  WholeField field(const std::function<double(Cell)>& value) const;
  std::vector<double> plane_means(const WholeField& f) const;
  // Thomas's algorithm along every vertical line.
  WholeField solve_lines(const std::function<Equation(Cell)>& equation) const;

  const Case& settings;
  const Grid& grid;
  // For the tables in time: the step, and the inner_share of each field on the two walls.
  StepSpan step;
  std::array<std::array<double, 2>, kComponents + kMostScalars> inner_shares{};

 private:
  // The distance to a cell's centre from the one behind.
  double gap(int axis, Index j) const { return axis == kV ? grid.gap(j) : length(axis, j); }
  double carrier(const Level& u, int field, int axis, Cell c) const;
  Index plane() const { return grid.nx * grid.nz; }
};

}  // namespace reference
}  // namespace millrace::inline physics
