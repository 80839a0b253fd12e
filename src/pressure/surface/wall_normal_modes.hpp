// Expands whole lines in y in the eigenvectors of the second difference.
#pragma once

#include <memory>
#include <vector>

#include "kernels/modes/dense_matrix.hpp"
#include "kernels/tridiagonal/tridiagonal.hpp"

namespace millrace::inline pressure {

// A line has a quad for each cell, or for each mode. Mode 0 is the constant. On a symmetric
// grid, even and odd modes are treated apart, which halves the work.
template <class Real>
class WallNormalModes {
 public:
  explicit WallNormalModes(const Tridiagonal& channel);

  // The same, from the last call if that was for the same operator. For any thread.
  static std::shared_ptr<const WallNormalModes> shared(const Tridiagonal& channel);

  std::span<const double> eigenvalues() const { return eigenvalues_; }

  // Both work in place, with a line of scratch. The second gives the mass times each cell's value.
  void to_modes(Real* line, Real* scratch) const;
  void from_modes(Real* line, Real* scratch) const;

 private:
  struct Family {
    Index first;              // of its modes, and of its folded cells
    DenseMatrix<Real> modes;  // one in each row, times the mass
  };

  void add_family(const Tridiagonal& part, bool mirrored, double scale);
  void fold(const Real* from, Real* to) const;

  Index cells_;
  std::vector<Family> families_;
  Table<double> eigenvalues_;
};

}  // namespace millrace::inline pressure
