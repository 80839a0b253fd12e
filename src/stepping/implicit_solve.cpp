#include "stepping/implicit_solve.hpp"

namespace millrace::inline stepping {

template <class Real>
void ImplicitSolve<Real>::eliminate(const ImplicitSystem<Real>& system,
                                    const Excess<Real>& excess) {
  const Index j = system.planes.end - 1;
  EliminatedPlane<Real> below;
  if (j > system.planes.begin) below = {&system.rows[j - 1], planes_[j - 1].backs};
  Plane& plane = planes_[j];
  CellFlags own = excess.vectors | below.backs.vectors;
  if (system.diagonals != nullptr) own = own | system.diagonals->vectors;
  plane.begins_sheet = values_in(own) > std::ssize(room_);
  if (plane.begins_sheet) room_ = pool_.take_space();
  plane.backs.values = room_.data();
  system.next.add_growth(j, eliminate_plane(plane_of(system, j), excess, below, plane.backs));
  plane.values = values_in(plane.backs.vectors);
  balance_ += bit_sum(plane.backs.values, plane.values);
  room_ = room_.subspan(plane.values);
}

template <class Real>
void ImplicitSolve<Real>::substitute(const ImplicitSystem<Real>& system, Index j) {
  const Plane& plane = planes_[j];
  if (j + 1 < system.planes.end || system.rows[j][kU].band.upper != 0)
    system.next.add_growth(j, substitute_plane(plane_of(system, j), plane.backs));
  balance_ -= bit_sum(plane.backs.values, plane.values);
  if (plane.begins_sheet) pool_.give_back(plane.backs.values);
  room_ = {};
}

template class ImplicitSolve<double>;
template class ImplicitSolve<float>;

}  // namespace millrace::inline stepping
