// The part of a tile's sweep that holds the velocity to solid ground.
#pragma once

#include "stepping/sweep_tables.hpp"
#include "stepping/term_kernels.hpp"

namespace millrace::inline stepping {

// For one thread.
template <class Real>
class GroundSweep {
 public:
  explicit GroundSweep(const SweepTables& tables);

  bool reaches(Index j) const { return j < planes_; }
  // For a plane that it reaches, after the stage's explicit part.
  void hold(int stage, Index j, const TermSheets<Real>& sheets, Sheet<Real> next, Patch patch,
            Ledger<Real>& ledger);
  // Null if it does not reach plane j. Else they are valid from that plane's `hold` to the next.
  const CellDiagonals<Real>* diagonals(Index j) const { return reaches(j) ? &diagonals_ : nullptr; }

 private:
  const SweepTables& tables_;
  const Index planes_;
  BufferOf<Real> space_;
  CellDiagonals<Real> diagonals_;
};

// A start is stopped in the ground by a stage that takes no time, and is then projected, so many
// times over. Each projection lets a part of the flow back in.
inline constexpr int kPassesToStopInGround = 30;
inline StageTask stage_to_stop_in_ground(double time, double longest_step) {
  return {.dt = 1e-9 * longest_step, .end_time = time};
}

}  // namespace millrace::inline stepping
