// The part of the surface method that visits every cell: the Poisson solve of a block alone.
#pragma once

#include "grid/view.hpp"
#include "pressure/operator.hpp"
#include "pressure/scratch.hpp"
#include "pressure/surface/axis.hpp"

namespace millrace::inline pressure {

class BlockSolver {
 public:
  // Keeps all the references.
  BlockSolver(const Box& box, const WallNormalOperator& y, const Axis& x, const Axis& z,
              ThreadPool& threads);

  View field() const { return field_; }
  // At the ends in x, and in z.
  Faces& x_faces() { return x_faces_; }
  Faces& z_faces() { return z_faces_; }

  // From r to its spectrum.
  void transform();
  // Gives the faces the traces of the solution, and leaves the spectrum as it is.
  void find_traces();
  // Replaces the spectrum by that of the solution with the faces' sheets.
  void solve_with_sheets();
  // To p, with the ghost cells that the sheets imply.
  void transform_back();

 private:
  double* plane(Index j) const { return field_.first + j * field_.stride_y; }
  Tile tile(Index x_group, Index z_group);
  void trace_by_diagonals();
  // Calls body(j, the next plane that the same thread will take or null, scratch) for each plane.
  template <class Body>
  void for_each_plane(const Body& body);
  // The true ghost cell less the closure's, its *jump*, is this times the sum of the two sheets.
  double jump_per_sheet(const Axis& axis, Index j) const { return axis.sheet_unit() / y_.mass[j]; }
  void put_jumps_in_ghost_lines();

  Tridiagonal y_;
  const Axis &x_, &z_;
  PlaneShape shape_;
  PlaneFft fft_;
  Buffer storage_;
  View field_;
  Faces x_faces_, z_faces_;
  Faces partial_faces_;  // see trace_by_diagonals
  Index threads_;
  ScratchLoops loops_;
};

}  // namespace millrace::inline pressure
