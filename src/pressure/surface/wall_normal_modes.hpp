// Expands whole lines in y in the eigenvectors of the second difference.
#pragma once

#include <vector>

#include "kernels/tridiagonal/dense_matrix.hpp"
#include "kernels/tridiagonal/tridiagonal.hpp"

namespace millrace::inline pressure {

// A line has two bundles for each cell, or for each mode. Mode 0 is the constant. On a symmetric
// grid, even and odd modes are treated apart, which halves the work.
class WallNormalModes {
 public:
  static constexpr Index kElement = 2 * kBundle;

  explicit WallNormalModes(const Ladder& channel);

  const std::vector<double>& eigenvalues() const { return eigenvalues_; }

  // Overwrites `cells`.
  void to_modes(double* cells, double* modes) const;
  // Gives dy times the value in each cell.
  void from_modes(const double* modes, double* cells) const;

 private:
  struct Family {
    Index first;  // of its modes, and of its folded cells
    DenseMatrix to_modes, from_modes;
  };

  void add_family(const Ladder& ladder, bool mirrored, double scale);
  void fold(double* cells) const;

  Index cells_;
  std::vector<Family> families_;
  std::vector<double> eigenvalues_;
};

}  // namespace millrace::inline pressure
