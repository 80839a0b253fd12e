// Takes one tile through a step's stages, in one pass over memory.
//
// The pass goes up the tile, with each stage a plane behind the last, so that the velocities in
// between live only in the cache. Where planes are joined by an implicit solve, the next stage
// waits for the whole system. Each stage covers one cell less on every side than the one before, so
// tiles repeat a little of each other's work, and need nothing from each other.
#pragma once

#include <deque>

#include "kernels/flow/projection.hpp"
#include "physics/fields.hpp"
#include "stepping/scalar_sweep.hpp"

namespace millrace::inline stepping {

// One pass over a block. It changes none of its inputs, which need a layer of ghosts for each
// stage.
struct Sweep {
  std::span<const StageTask> stages;  // there may be none
  Fields now;
  std::optional<Fields> older;  // if the first of the stages has one
  ConstView p, p_before;
  std::span<const Horizontal> means;  // of the planes of `now`
  bool measures = false;              // whether `now` is to be measured
  // Where the last stage's velocity goes, and its divergence. The views are of the whole block.
  std::optional<Delivery> delivery;
  Fields next;                                        // where its scalars go
  double time = 0;                                    // of `now`
  std::span<const std::vector<double>> scalar_means;  // of its planes, if it is measured
};

// What the tiles of a block share.
struct SweepTables {
  SweepTables(const Case& settings, const Band& band, const Tiling& tiling, Range x);

  // Whether the band of the velocity, or that of any scalar, joins planes j - 1 and j.
  bool joins(Index j) const;
  bool measures_work() const { return walls_move || !forces.empty(); }

  const Grid& grid;
  const FlowSettings& flow;
  const Band& band;
  const Walls walls;
  const bool walls_move;
  const bool cross_flow;
  const std::array<std::vector<BandRow>, 2> relaxation;  // cell by cell, and along lines
  const std::vector<ForceWeights> forces;
  std::vector<Spacing> spacings;
  // For each stage of the sweep.
  std::vector<StageWeights> weights;
  std::vector<WallWave> waves;
  std::deque<ScalarTables> scalars;

  GroupSums<CellMeasures> measures;
  GroupSums<CellWork> work;
  GroupSums<Horizontal> drift;
  GroupSums<CellSurvey> surveys;
};

// For one thread.
class TileSweep {
 public:
  explicit TileSweep(SweepTables& tables);

  void run(const Sweep& sweep, const Tile& tile);

 private:
  // The velocity that goes into a stage, or comes out of the last.
  struct Level {
    Level(SheetPool& pool, Index ny) : sheets(pool, ny), flags(ny + 2) {}

    CellFlags* fast() { return flags.data() + 1; }

    SheetQueue sheets;
    Index finished = 0;  // planes below this are final; ny + 1 once the upper ghosts are
    Index used = 0;      // the stage that it goes into has been through the planes below this
    std::vector<CellFlags> flags;
    bool was_fast = false;  // the last face that was flagged
  };

  bool try_stage(int stage);
  bool try_relaxation(int stage);
  bool try_delivery();
  void open_plane();

  void measure(Index j);
  void measure_work(Index j);
  ForceSheets force_sheets(int level, Index j);
  void solve_system(int stage, Range planes);
  void finish_planes(int level, Index end);
  void fill_ghosts(int level, const Wall& wall, bool constant_part_only);
  void release_sheets();
  Patch patch_of(int level) const;
  Sheet in_memory(std::span<const ConstView> fields, Index j) const;
  int stages() const { return static_cast<int>(sweep_->stages.size()); }

  SweepTables& tables_;
  const Index ny_;
  SheetPool pool_;
  std::vector<Level> levels_;
  SheetQueue older_;     // only if it comes from memory
  SheetQueue pressure_;  // the later stages' guesses, and the relaxation's solution
  SheetPool scalar_pool_;
  std::vector<ScalarSweep> scalars_;
  std::array<Buoyant, kMostScalars> buoyant_;

  Buffer implicit_scratch_;
  std::vector<std::uint16_t> own_pivots_;

  const Sweep* sweep_ = nullptr;
  Tile tile_;
  Patch own_;
  Range relaxing_;  // planes whose system is not yet solved; those below have their final pressure
};

}  // namespace millrace::inline stepping
