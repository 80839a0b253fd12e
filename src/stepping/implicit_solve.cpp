#include "stepping/implicit_solve.hpp"

namespace millrace::inline stepping {

template <class Real>
void ImplicitSolve<Real>::eliminate(const ImplicitSystem<Real>& system,
                                    const Excess<Real>& excess) {
  const Index j = system.planes.end - 1;
  EliminatedPlane<Real> below;
  if (j > system.planes.begin) below = {&system.rows[j - 1], backs_[j - 1]};
  const Sheet<Real> space = pool_.take();
  backs_[j] = {&flags_[(j - system.planes.begin) * system.patch.rows.size()],
               space + pool_.to_first()};
  eliminate_plane(plane_of(system, j), excess, below, backs_[j], ledger_);
  if (backs_[j].count == 0) pool_.give_back(space);
}

template <class Real>
void ImplicitSolve<Real>::substitute(const ImplicitSystem<Real>& system, Index j) {
  const OwnBacks<Real>& backs = backs_[j];
  const bool in_band = system.rows[j][kU].band.upper != 0;
  if (!in_band && backs.count == 0) return;
  ImplicitPlane<Real> plane = plane_of(system, j);
  if (!in_band && j + 1 == system.planes.end) plane.next.above = nullptr;
  substitute_plane(plane, backs, ledger_);
  if (backs.count > 0) pool_.give_back(backs.values - pool_.to_first());
}

template class ImplicitSolve<double>;
template class ImplicitSolve<float>;

}  // namespace millrace::inline stepping
