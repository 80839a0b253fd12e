// Takes one tile through a step's stages, in one pass over memory. This is the schedule.
//
// The pass goes up the tile, with each stage a plane behind the last, so that the velocities in
// between live only in the cache. Where planes are joined by an implicit solve, the next stage
// waits for the whole system. Each stage covers one cell less on every side than the one before, so
// tiles repeat a little of each other's work, and need nothing from each other.
#pragma once

#include "stepping/tile_reader.hpp"
#include "stepping/tile_results.hpp"
#include "stepping/tile_stage.hpp"

namespace millrace::inline stepping {

// For one thread.
template <class Real>
class TileSweep {
 public:
  // `depth` is the most stages in a sweep.
  TileSweep(SweepTables& tables, const Tiling& tiling, Index depth, SweepCheck<Real>& check,
            int thread);

  void run(const SweepFields<Real>& fields, const Tile& tile);

  // The same a little at a time, and it need not be finished. `fields` must last until then.
  void begin(const SweepFields<Real>& fields, const Tile& tile);
  void advance();
  Index planes_delivered() const { return levels_[sheets_.stages()].used; }

 private:
  // Of a level.
  struct Progress {
    Index finished = -1;  // the planes below this are final; ny + 1 once the upper ghosts are
    Index used = 0;       // its stage, or the delivery, has been through those below this
  };

  // Each does its work on one more plane, or returns false if that is not ready.
  bool try_stage(int stage);
  bool try_delivery();
  bool is_ready(int level) const { return levels_[level].used + 1 < levels_[level].finished; }

  SweepCheck<Real>& check_;
  const int thread_;
  TileSheets<Real> sheets_;
  TileReader<Real> reader_;
  std::vector<TileStage<Real>> stages_;
  TileResults<Real> results_;
  std::array<Progress, kMostStages + 1> levels_;
};

}  // namespace millrace::inline stepping
