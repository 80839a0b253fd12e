// The tridiagonal systems in y that are left after transforms in x and z.
#pragma once

#include "grid/view.hpp"
#include "pressure/operator.hpp"
#include "pressure/scratch.hpp"
#include "pressure/transposing/running_sum.hpp"

namespace millrace::inline pressure {

// The systems of a *spectrum*: a view whose x counts the doubles of a line's bundles, and whose z
// counts the places of spanwise frequencies.
struct SpectralSystems {
  WallNormalOperator y;
  Table<double> x_shifts, z_shifts;
  double scale;  // undoes the factor that the transforms leave

  // Calls body(lines, scratch) for pieces that cover the spectrum, with cell 0 at `first_cell`.
  template <class Body>
  void for_each_piece(const View& spectrum, Index first_cell, ScratchLoops& loops, RunningSum& sum,
                      const Body& body) const {
    const Box& box = spectrum.box;
    const Range bundles{box.x.begin / kBundle, box.x.end / kBundle};
    const Index pieces = ceil_div(bundles.size(), SweptLines::kMost);
    loops.for_each(box.z.size() * pieces, [&](Index task, double* scratch) {
      const Index k = box.z.begin + task / pieces;
      const Range piece = bundles.part(task % pieces, pieces);
      const SweptLines lines{{&spectrum(first_cell, k, piece.begin * kBundle), spectrum.stride_y},
                             piece.size(),
                             &x_shifts[piece.begin * kLaneCount],
                             z_shifts[k],
                             scale};
      const View own =
          spectrum.sub({box.y, {k, k + 1}, {piece.begin * kBundle, piece.end * kBundle}});
      sum.change(own, own, [&] { body(lines, scratch); });
    });
  }

  // Solves for `cells`, given the solution in the cells on either side of them.
  void solve(const View& spectrum, Range cells, ScratchLoops& loops, RunningSum& sum) const {
    for_each_piece(spectrum, cells.begin, loops, sum,
                   [&](const SweptLines& lines, double* scratch) {
                     solve_lines(y.part(cells), lines, scratch);
                   });
  }
};

}  // namespace millrace::inline pressure
