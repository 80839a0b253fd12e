// What leaves a tile's sweep: its measures, and its last level.
#pragma once

#include "stepping/sweep_check.hpp"
#include "stepping/tile_sheets.hpp"

namespace millrace::inline stepping {

// For one thread.
template <class Real>
class TileResults {
 public:
  TileResults(TileSheets<Real>& sheets, SweepCheck<Real>& check, int thread)
      : sheets_(sheets), check_(check), thread_(thread) {}

  // After a stage's explicit part in plane j, whose result may have to wait for its system.
  void after_advance(int stage, Index j, bool waits);
  void once_final(int stage, Index j);
  void deliver(Index j);

 private:
  void measure(Index j);
  void measure_work(Index j);

  TileSheets<Real>& sheets_;
  SweepCheck<Real>& check_;
  const int thread_;
};

}  // namespace millrace::inline stepping
