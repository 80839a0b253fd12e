// Takes the result of one stage, for the velocity or for a scalar, through its implicit systems.
#pragma once

#include <memory>

#include "kernels/flow/implicit.hpp"
#include "stepping/sheet_pool.hpp"

namespace millrace::inline stepping {

// A system so far.
template <class Real>
struct ImplicitSystem {
  Range planes;
  const SheetQueue<Real>& next;
  std::span<const ImplicitRows> rows;  // for each plane of the grid
  Patch patch;
  const CellDiagonals<Real>* diagonals = nullptr;  // of its last plane, while that is eliminated
};

// For one thread, and one system at a time. Between the two halves of a solve it keeps the backs
// that are not the band's, in sheets of the pool.
template <class Real>
class ImplicitSolve {
 public:
  ImplicitSolve(SheetPool<Real>& pool, Ledger<Real>& ledger, Index ny, Index most_rows)
      : pool_(pool),
        ledger_(ledger),
        backs_(ny),
        flags_(std::make_unique_for_overwrite<RowFlags[]>(ny * most_rows)) {}

  // Of the system's last plane. Call it for each in turn, as the system grows.
  void eliminate(const ImplicitSystem<Real>& system, const Excess<Real>& excess);
  // Leaves the solution in plane j. Call it for each plane of the whole system, from the top down.
  void substitute(const ImplicitSystem<Real>& system, Index j);

 private:
  ImplicitPlane<Real> plane_of(const ImplicitSystem<Real>& system, Index j) const {
    return {system.rows[j], system.next.around(j), system.patch, pool_.slots() == 1,
            system.diagonals};
  }

  SheetPool<Real>& pool_;
  Ledger<Real>& ledger_;
  std::vector<OwnBacks<Real>> backs_;  // valid for the planes of the system
  std::unique_ptr<RowFlags[]> flags_;  // theirs, in turn
};

}  // namespace millrace::inline stepping
