// Takes one tile through a step's stages, in one pass over memory.
//
// The pass goes up the tile, with each stage a plane behind the last, so that the velocities in
// between live only in the cache. Where planes are joined by an implicit solve, the next stage
// waits for the whole system. Each stage covers one cell less on every side than the one before, so
// tiles repeat a little of each other's work, and need nothing from each other.
#pragma once

#include "kernels/flow/fast_cells.hpp"
#include "physics/fields.hpp"
#include "stepping/ground_sweep.hpp"
#include "stepping/scalar_sweep.hpp"
#include "stepping/sweep_check.hpp"
#include "stepping/term_kernels.hpp"

namespace millrace::inline stepping {

// The fluctuations of a sweep. It changes none of its inputs, which need a layer of ghosts for each
// stage.
template <class Real>
struct SweepFields {
  FieldsOf<Real> now;
  FieldsOf<Real> older;  // read only if the first of the stages has one
  BasicView<Real> p, p_before;
  // Where the last stage's velocity goes, and its divergence. The views are of the whole block.
  Delivery<Real> delivery;
  FieldsOf<Real> next;  // where its scalars go
};

// For one thread.
template <class Real>
class TileSweep {
 public:
  TileSweep(SweepTables& tables, SweepCheck<Real>& check, int thread);

  void run(const SweepFields<Real>& fields, const Tile& tile);

 private:
  static constexpr Index kNoFace = -8;  // too far below the wall to reach any sheet

  // The velocity that goes into a stage, or comes out of the last.
  struct Level {
    Level(SheetPool<Real>& pool, Index ny) : sheets(pool, ny), solve(pool, ny), flags(ny + 2) {}

    CellFlags* fast() { return flags.data() + 1; }

    SheetQueue<Real> sheets;
    ImplicitSolve<Real> solve;  // of the stage that it goes into
    Index finished = 0;         // planes below this are final; ny + 1 once the upper ghosts are
    Index used = 0;  // the stage that it goes into has been through the planes below this
    std::vector<CellFlags> flags;
    Index last_fast = kNoFace;  // the highest face that has been flagged as fast
    RowRooms rooms{};           // in plane `used`
  };

  // Each does its work on one more plane, or returns false if that is not ready.
  bool try_stage(int stage);
  bool try_delivery();
  void open_plane();

  void relax(int stage, Index j);
  MomentumSheets<Real> begin_plane(int stage, Index j);
  void advance(int stage, Index j, const MomentumSheets<Real>& sheets);
  void add_terms(int stage, Index j, Patch patch);
  void keep_means(int stage, Index j);
  void measure(Index j);
  void measure_work(Index j);
  void measure_bends(int stage, Index j);
  TermSheets<Real> term_sheets(int level, Index j);
  // The system that has come as far as plane j.
  ImplicitSystem<Real> system_of(int stage, Index j);
  void eliminate(int stage, Index j);
  void substitute(int stage, Index j);
  void deliver(Index j);
  void finish_planes(int level, Index end);
  // Before the implicit solve, they lack the part that follows from the cells inside.
  void fill_ghosts(int level, const Wall& wall, bool before_solve);
  void add_wall_patterns(int level, const Wall& wall);
  void release_sheets();
  // The queues of scratch sheets: those of one level, or all.
  template <class Body>
  void for_each_queue(int level, const Body& body);
  template <class Body>
  void for_each_queue(const Body& body);
  bool waits_for_bends(Index j) const;
  // Checks the planes of main memory below `end`, but for those that wait for their bends.
  void check_inputs_below(Index end);
  // A stage that has none gets its own input again.
  const SheetQueue<Real>& older_of(int stage) const;
  Patch patch_of(int level) const;
  Sheet<Real> in_memory(std::span<const BasicView<Real>> fields, Index j) const;
  int stages() const { return static_cast<int>(tables_.plan.stages.size()); }

  SweepTables& tables_;
  SweepCheck<Real>& check_;
  const int thread_;
  const Index ny_;
  SheetPool<Real> pool_;
  std::vector<Level> levels_;
  SheetPool<Real>
      pressure_pool_;          // apart, so that a sheet that was used last is warm in every slot
  SheetQueue<Real> older_;     // only if it comes from memory
  SheetQueue<Real> pressure_;  // a slot for each later stage's guess
  SheetPool<Real> scalar_pool_;
  std::vector<ScalarSweep<Real>> scalars_;
  GroundSweep<Real> ground_{tables_};

  const SweepFields<Real>* fields_ = nullptr;
  Tile tile_;
  Patch own_;
  Index unchecked_ = 0;  // the lowest plane that check_inputs_below has not passed
};

}  // namespace millrace::inline stepping
