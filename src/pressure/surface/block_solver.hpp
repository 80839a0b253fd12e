// The part of the surface method that visits every cell: the Poisson solve of a block alone.
#pragma once

#include "grid/view.hpp"
#include "kernels/fft/plane_fft.hpp"
#include "pressure/scratch.hpp"
#include "pressure/surface/axis.hpp"
#include "pressure/surface/faces.hpp"

namespace millrace::inline pressure {

template <class Real>
class BlockSolver {
 public:
  // Keeps the axes and the threads.
  BlockSolver(const Box& box, const Tridiagonal& y, const Axis& x, const Axis& z,
              ThreadPool& threads);

  BasicView<Real> field() const { return field_; }
  // At the ends in x, and in z.
  FacesOf<Real>& x_faces() { return x_faces_; }
  FacesOf<Real>& z_faces() { return z_faces_; }

  // From r to its spectrum. Returns the sum of the cells that it read.
  BitSum<Real> transform();
  // Gives the faces the traces of the solution, and leaves the spectrum as it is.
  void find_traces();
  // Replaces the spectrum by that of the solution with the faces' charges. Like the next, it throws
  // WrongBits if the spectrum has changed since it was written.
  void solve_with_charges();
  // To p, with the ghost cells that the charges imply. Returns the sum of the block's own cells.
  BitSum<Real> transform_back();

 private:
  Real* plane(Index j) const { return field_.first + j * field_.stride_y; }
  Stack<Real> stack(Index x_group, Index z_group);
  void trace_by_diagonals();
  // Calls body(task, scratch) for each task, and adds up what it returns.
  template <class Body>
  PassSums<Real> sum_over(Index tasks, const Body& body);
  // Calls body(j, the next plane that the same thread will take or null, scratch) likewise.
  template <class Body>
  PassSums<Real> for_each_plane(const Body& body);
  // The true ghost cell less the closure's is its *jump*. Calls body(wavenumber, 0 for the cosine
  // or 1 for the sine, the jump behind, the jump ahead) for the faces of plane j.
  template <class Body>
  void for_each_jump(const Axis& axis, FacesOf<Real>& faces, Index wavenumbers, Index j,
                     const Body& body) const;
  void put_jumps_in_ghost_lines();
  void find_x_jumps();
  // Those of plane j, as PlaneFft::inverse takes them.
  Real* x_jumps(Index j) {
    return &x_jumps_[j / kVectorValues<Real> * strip_size() + j % kVectorValues<Real>];
  }
  Index strip_size() const { return 2 * shape_.z.wavenumbers() * kBundleOf<Real>; }

  Table<Real> dy_, mass_, link_;
  TridiagonalOf<Real> y_;
  const Axis &x_, &z_;
  Wavenumbers<Real> x_wavenumbers_, z_wavenumbers_;
  PlaneShape<Real> shape_;
  PlaneFft<Real> fft_;
  BufferOf<Real> storage_;
  BasicView<Real> field_;
  BitSum<Real> spectrum_sum_ = 0;  // as last written
  FacesOf<Real> x_faces_, z_faces_;
  FacesOf<Real> partial_faces_;  // see trace_by_diagonals
  BufferOf<Real> x_jumps_;
  // Of the first group's sines in z, if they hold the highest cosine.
  Table<Real> folded_shifts_;
  Index thread_count_;
  ScratchLoopsOf<Real> loops_;
};

}  // namespace millrace::inline pressure
