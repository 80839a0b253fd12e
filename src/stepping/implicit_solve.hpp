// Takes the result of one stage, for the velocity or for a scalar, through its implicit systems.
#pragma once

#include "kernels/flow/implicit.hpp"
#include "stepping/sheet_pool.hpp"

namespace millrace::inline stepping {

// A system so far.
template <class Real>
struct ImplicitSystem {
  Range planes;
  SheetQueue<Real>& next;
  std::span<const ImplicitRows> rows;  // for each plane of the grid
  Patch patch;
  const CellDiagonals<Real>* diagonals = nullptr;  // of its last plane, while that is eliminated
};

// For one thread, and one system at a time. Between the two halves of a solve it keeps the backs
// that are not the band's, packed into sheets of the pool.
template <class Real>
class ImplicitSolve {
 public:
  ImplicitSolve(SheetPool<Real>& pool, Index ny) : pool_(pool), planes_(ny) {}

  // Of the system's last plane. Call it for each in turn, as the system grows.
  void eliminate(const ImplicitSystem<Real>& system, const Excess<Real>& excess);
  // Leaves the solution in plane j. Call it for each plane of the whole system, from the top down.
  void substitute(const ImplicitSystem<Real>& system, Index j);
  // Between systems: false if a back has ever changed while it waited.
  bool is_sound() const { return balance_ == 0; }

 private:
  struct Plane {
    OwnBacks<Real> backs;
    Index values = 0;           // the count of those
    bool begins_sheet = false;  // whether they are the first in theirs
  };

  ImplicitPlane<Real> plane_of(const ImplicitSystem<Real>& system, Index j) const {
    return {system.rows[j], system.next.around(j), system.patch, pool_.slots() == 1,
            system.diagonals};
  }
  Index values_in(const CellFlags& vectors) const {
    return vectors.count() * pool_.slots() * kVectorValues<Real>;
  }

  SheetPool<Real>& pool_;
  std::vector<Plane> planes_;  // valid for those of the system
  std::span<Real> room_;       // what is left of the last sheet taken
  BitSum<Real> balance_ = 0;   // the bits of the backs that wait
};

}  // namespace millrace::inline stepping
