// What leaves a tile's sweep: its measures, and its last level.
#pragma once

#include "stepping/sweep_check.hpp"
#include "stepping/tile_sheets.hpp"

namespace millrace::inline stepping {

// For one thread. Each call does nothing in a plane that is not the part's own.
template <class Real>
class TileResults {
 public:
  TileResults(TileSheets<Real>& sheets, SweepCheck<Real>& check, int thread)
      : sheets_(sheets), check_(check), thread_(thread) {}

  // After a stage's explicit part in plane j, whose result may have to wait for its system.
  void after_advance(int stage, Index j, bool waits);
  void once_final(int stage, Index j);
  void deliver(Index j);
  // Takes back the sums of what has been delivered there, before that is delivered again.
  void withdraw(const TilePart& part);

 private:
  void measure(Index j, Patch own);
  void measure_work(Index j, Patch own);
  bool measures_bends(int stage, Index j, const Carried<Real>& own) const;
  bool is_own(Index j) const { return sheets_.course.part().planes.contains(j); }

  TileSheets<Real>& sheets_;
  SweepCheck<Real>& check_;
  const int thread_;
};

}  // namespace millrace::inline stepping
