// The tridiagonal systems in y that are left after transforms in x and z.
#pragma once

#include <memory>

#include "grid/view.hpp"
#include "messages/team.hpp"
#include "pressure/operator.hpp"
#include "pressure/scratch.hpp"

namespace millrace::inline pressure {

// The systems of a *spectrum*: a view whose x counts the doubles of a line's bundles, and whose z
// counts the places of spanwise frequencies.
struct SpectralSystems {
  WallNormalOperator y;
  Buffer x_shifts;
  std::vector<double> z_shifts;
  double scale;  // undoes the factor that the transforms leave

  // Calls body(lines, scratch) for pieces that cover the spectrum, with cell 0 at `first_cell`.
  template <class Body>
  void for_each_piece(const View& spectrum, Index first_cell, ScratchLoops& loops,
                      const Body& body) const {
    const Box& box = spectrum.box;
    const Range bundles{box.x.begin / kBundle, box.x.end / kBundle};
    const Index pieces = ceil_div(bundles.size(), SweptLines::kMost);
    loops.for_each(box.z.size() * pieces, [&](Index task, double* scratch) {
      const Index k = box.z.begin + task / pieces;
      const Range piece = bundles.part(task % pieces, pieces);
      body(SweptLines{{&spectrum(first_cell, k, piece.begin * kBundle), spectrum.stride_y},
                      piece.size(),
                      &x_shifts[piece.begin * kLaneCount],
                      z_shifts[k],
                      scale},
           scratch);
    });
  }

  // Solves for `cells`, given the solution in the cells on either side of them.
  void solve(const View& spectrum, Range cells, ScratchLoops& loops) const {
    for_each_piece(spectrum, cells.begin, loops, [&](const SweptLines& lines, double* scratch) {
      solve_lines(y.part(cells), lines, scratch);
    });
  }
};

// The ranks along x share the cells in y evenly, as *slabs*.
inline std::vector<Index> slab_cuts(Index ny, Index slabs) {
  std::vector<Index> cuts{0};
  for (Index slab = 0; slab < slabs; ++slab) cuts.push_back(Range{0, ny}.part(slab, slabs).end);
  return cuts;
}

// Whether y stays split. A slab then needs two cells, for its ports.
inline bool is_partitioned(const Layout& layout, Index ny) {
  return layout.pressure == PressureMethod::transpose2 && layout.in_x() > 1 &&
         ny >= 2 * layout.in_x();
}

class WallNormalSolver {
 public:
  virtual ~WallNormalSolver() = default;
  // Replaces right-hand sides by solutions in this rank's box. All the ranks along x call it.
  virtual void solve(const View& spectrum) = 0;
};

// Each of these keeps a reference to `systems`, and solves on `box`.

// Gathers whole lines in y by a transpose, unless there is one slab.
std::unique_ptr<WallNormalSolver> make_whole_line_solver(const SpectralSystems& systems,
                                                         const Box& box, Team& team);

// Leaves y split: only the cells at the blocks' ends travel.
std::unique_ptr<WallNormalSolver> make_partitioned_solver(const SpectralSystems& systems,
                                                          const Box& box, Team& team);

}  // namespace millrace::inline pressure
