// What a condition on the walls is written with. It is a class with these members, of which those
// marked * may be left out:
//
//   static bool acts(const Case&)               as for a term, in case/terms/term.hpp
//   static terms::Traits traits(const Case&)
// * static terms::Limits limits(const Case&)
// * static std::vector<Key> keys()              which belong to [walls]
//   a constructor from the Case, which outlives it, and a Range: the columns of cells in x that
//   add_pattern may be asked for, which may reach beyond the grid's ends
// * void set_time(double)                       for the calls that follow
// * void on_mean(WallSide, Index field, Ghost&) changes the ghost of the plane's mean
// * double added_in_step(WallSide, Index field, const WallStage&)   what a stage adds to that
//                                               ghost, so that its tables deliver their integrals
// * void add_pattern(WallSide, Index field, const GhostLine<Real>&)
// * void add_blowing(WallSide, const GhostLine<Real>&)   to v on the wall itself, with no mean
// * Feedback feedback(WallSide)                 which changes that v
// * static void check(const Section& walls, const Case&)   refuses what cannot go with it
// * static void fit_to_box(const Section& grid, Case&)      see fit_walls_to_box
//
// A fluctuation's ghost is the mean's `mirror` times the cell inside, plus the patterns. So the
// mirror must not change in time, and a pattern must have no mean.
#pragma once

#include "case/key_rows.hpp"
#include "case/terms/traits.hpp"
#include "case/walls/wall_facts.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline cases {

// The value of a ghost cell just beyond a wall, from that of the cell just inside.
struct Ghost {
  double mirror = 0;
  double offset = 0;

  double of(double inside) const { return mirror * inside + offset; }

  // For a quantity that has this value on the wall.
  static Ghost with_value(double value) { return {-1, 2 * value}; }
  // For one that is greater by `rise` in the ghost than inside.
  static Ghost with_rise(double rise) { return {1, rise}; }
  // For a velocity beside a wall that has this one, and that grip. See grip_of.
  static Ghost with_grip(double grip, double value) {
    return grip == 0 ? with_rise(0) : Ghost{1 - 2 * grip, 2 * grip * value};
  }
};

// In a whole step, v on a wall gains these multiples of itself, and of v in the same column on two
// faces that follow each other. All are taken at the step's start.
struct Feedback {
  double on_wall = 0;
  Index face = 0;
  std::array<double, 2> on_faces{};
};

// The time of a stage's input or result, as Polyline takes it.
struct WallStage {
  double time = 0;
  StepSpan step;
  double inner_share = 1;

  double added_to_value(const Polyline& table) const {
    return table.between_ends(time, step, inner_share) - table.at(time);
  }
};

// Ghosts of a fluctuation beyond a wall. values[n], for n in `cells`, is that of cell (k, i + n) of
// the whole grid.
template <class Real>
struct GhostLine {
  Real* values = nullptr;
  Index k = 0;
  Index i = 0;
  Range cells;
};

}  // namespace millrace::inline cases
