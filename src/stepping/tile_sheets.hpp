// What the parts of one thread's sweep share: where it is, and its sheets.
//
// A *level* is what goes into the stage with its number, or comes out of the last. Each covers one
// cell less on every side than the one before, so that the last covers just the tile and its far
// faces.
#pragma once

#include "kernels/flow/fetcher.hpp"
#include "physics/fields.hpp"
#include "stepping/sheet_pool.hpp"
#include "stepping/sweep_tables.hpp"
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

// The velocity, or one scalar, on its way through the stages.
template <class Real>
struct Carried {
  // Level -1 is the `older` of a sweep's first stage.
  SheetQueue<Real>& level(int n) { return levels[n + 1]; }
  // A stage that has none gets its own input again.
  SheetQueue<Real>& older_of(int stage) {
    return level(weights[stage].task.has_older() ? stage - 1 : stage);
  }

  Range fields;  // among the advanced ones; each has a slot
  const std::vector<StageWeights>& weights;
  const Band& band;
  ScalarTables* scalar;  // null for the velocity
  SheetPool<Real>& pool;
  std::vector<SheetQueue<Real>> levels;
};

template <class Real>
class TileSheets {
 public:
  // `depth` is the most stages in a sweep.
  TileSheets(SweepTables& given, const Tiling& tiling, Index depth);
  TileSheets(const TileSheets&) = delete;

  void begin_tile(const SweepFields<Real>& of_sweep, const Tile& given);
  // Releases what is no longer needed once a stage has been through plane j, or the delivery has.
  // A sheet goes as soon as it has been read, so that the next one that is written is in the cache.
  void release_after(int stage, Index j, bool system_goes_on = false);
  void end_tile();

  int stages() const { return static_cast<int>(tables.plan.stages.size()); }
  Index depth() const { return depth_; }
  Index most_rows() const { return most_rows_; }
  // The lowest level.
  int first_level() const { return stages() > 0 && tables.plan.stages[0].has_older() ? -1 : 0; }
  Patch patch(int level) const {
    const Index margin = level <= 0 ? depth_ : stages() - level;
    return {with_margins(own.rows, margin), with_margins(own.cells, margin), own.width};
  }
  // The same from a row further behind, as the stage that writes that level reads its pressure.
  Patch patch_of_pressure(int level) const {
    const Patch written = patch(level);
    return written.with_rows({written.rows.begin - 1, written.rows.end});
  }
  bool measures_bends(int stage, Index j, const Carried<Real>& own) const {
    return own.weights[stage].task.is_second() &&
           (own.scalar != nullptr || tables.measures_bends(j));
  }
  Carried<Real>& velocity() { return carried.front(); }
  std::span<Carried<Real>> scalars() { return std::span(carried).subspan(1); }
  PressurePlanes<Real> pressures(Index j) const;
  TermSheets<Real> term_sheets(int level, Index j);

  SweepTables& tables;
  const Index ny;
  const SweepFields<Real>* fields = nullptr;
  Tile tile;
  Patch own;  // the tile's cells
  Ledger<Real> ledger;
  Fetcher fetcher;
  std::vector<Carried<Real>> carried;     // the velocity first
  std::vector<SheetQueue<Real>> guesses;  // of the pressure, for each stage

 private:
  Box retired_of(int level) const;

  const Index depth_, most_rows_;
  SheetPool<Real> of_three_, of_one_;  // slots
};

}  // namespace millrace::inline stepping
