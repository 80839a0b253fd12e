// Carries one scalar through a tile, plane by plane beside the velocity.
#pragma once

#include "stepping/implicit_solve.hpp"
#include "stepping/sweep_tables.hpp"

namespace millrace::inline stepping {

// For one thread. A *level* is the scalar that goes into a stage, or comes out of the last.
template <class Real>
class ScalarSweep {
 public:
  // `pool` has sheets of one slot.
  ScalarSweep(ScalarTables& tables, SheetPool<Real>& pool, Index ny);

  SheetQueue<Real>& level(int n) { return levels_[n]; }
  SheetQueue<Real>& older_in_memory() { return older_; }
  const ScalarTables& tables() const { return tables_; }

  // The explicit part of a stage in plane j. `patch` is the velocity's.
  void advance(int stage, const Tile& tile, Index j, const Stencil<Real>& velocity, Patch patch);
  // The implicit part, as in ImplicitSolve. The system and the excess are the velocity's.
  void eliminate(int stage, const ImplicitSystem<Real>& system, Excess<Real> excess);
  void substitute(int stage, const ImplicitSystem<Real>& system, Index j);
  bool is_sound(int stage) const { return solves_[stage].is_sound(); }
  void fill_ghosts(int level, const Wall& wall, bool before_solve, Patch patch);
  // Once plane j of a step's second stage is final.
  void measure(int stage, const Tile& tile, Index j, const Spacing& spacing, Patch own);
  BitSum<Real> deliver(int level, const Tile& tile, Index j, Patch own, const BasicView<Real>& to);

 private:
  const SheetQueue<Real>& older_of(int stage) const;
  ImplicitSystem<Real> own_system(int stage, const ImplicitSystem<Real>& of_velocity);

  ScalarTables& tables_;
  const Index ny_;
  std::vector<SheetQueue<Real>> levels_;
  SheetQueue<Real> older_;                   // only if it comes from memory
  std::vector<ImplicitSolve<Real>> solves_;  // for each stage
};

}  // namespace millrace::inline stepping
