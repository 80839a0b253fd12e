// The two ways in which the ranks along x solve their SpectralSystems together.
#pragma once

#include <memory>

#include "messages/team.hpp"
#include "pressure/transposing/spectral_systems.hpp"

namespace millrace::inline pressure {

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
  virtual void solve(const View& spectrum, RunningSum& sum) = 0;
};

// Each of these keeps a reference to `systems`, and solves on `box`.

// Gathers whole lines in y by a transpose, unless there is one slab.
std::unique_ptr<WallNormalSolver> make_whole_line_solver(const SpectralSystems& systems,
                                                         const Box& box, Team& team);

// Leaves y split: only the cells at the slabs' ends travel.
std::unique_ptr<WallNormalSolver> make_partitioned_solver(const SpectralSystems& systems,
                                                          const Box& box, Team& team);

}  // namespace millrace::inline pressure
