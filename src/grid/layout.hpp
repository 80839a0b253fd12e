// How a job is cut into pencils, and the methods that it uses. With the case and the build, the
// layout decides every bit of the result.
#pragma once

#include <string>
#include <vector>

#include "grid/grid.hpp"

namespace millrace::inline grid {

enum class PressureMethod { transpose4, transpose2, surface };
enum class Scheme { rk3, rk3_one_solve };

// How the members of a row or column exchange with each other. It never changes the bits.
enum class Routing { automatic, direct, two_level };

// Every method works on any blocks at least this many cells across, in y and in z.
inline constexpr Index kThinnestBlock = 2;

// A grid of pencils, each the whole length of x. A *row* is the pencils at one height, which span
// z; a *column* is those at one spanwise place, which span y. Ranks count along rows.
struct Layout {
  std::vector<Index> y_cuts;  // rows() + 1, rising from 0 to ny
  std::vector<Index> z_cuts;  // columns() + 1, rising from 0 to nz
  PressureMethod pressure = PressureMethod::transpose2;
  Scheme scheme = Scheme::rk3;

  static Layout even(const Grid& grid, Index rows, Index columns, PressureMethod pressure,
                     Scheme scheme);

  // With no cells, for work in which only the ranks matter.
  static Layout of_ranks(Index rows, Index columns) {
    return {std::vector<Index>(rows + 1), std::vector<Index>(columns + 1)};
  }

  Index rows() const { return static_cast<Index>(y_cuts.size()) - 1; }
  Index columns() const { return static_cast<Index>(z_cuts.size()) - 1; }
  Index ranks() const { return rows() * columns(); }

  // `column` is periodic.
  Rank rank(Index row, Index column) const {
    return Rank(row * columns() + wrap(column, columns()));
  }
  Index row_of(Rank rank) const { return rank.value / columns(); }
  Index column_of(Rank rank) const { return rank.value % columns(); }
  // The ranks that share `rank`'s row, or column, in order and itself included.
  std::vector<Rank> row_group(Rank rank) const;
  std::vector<Rank> column_group(Rank rank) const;
  // The only other ranks that `rank` may talk to: its row, its column and its diagonal neighbours.
  std::vector<Rank> reachable(Rank rank) const;

  Range y_range(Index row) const { return {y_cuts[row], y_cuts[row + 1]}; }
  Range z_range(Index column) const { return {z_cuts[column], z_cuts[column + 1]}; }
  Box block(Rank rank, Index nx) const {
    return {y_range(row_of(rank)), z_range(column_of(rank)), {0, nx}};
  }

  // Identifies the cuts and the methods, as in "2x4-surface-rk3-1a2b3c4d".
  std::string id() const;

  bool operator==(const Layout&) const = default;
};

// As written in a case file.
std::string name_of(PressureMethod method);
std::string name_of(Scheme scheme);

MILLRACE_HAS_JSON(PressureMethod);
MILLRACE_HAS_JSON(Scheme);
MILLRACE_HAS_JSON(Routing);
MILLRACE_HAS_JSON(Layout);

}  // namespace millrace::inline grid
