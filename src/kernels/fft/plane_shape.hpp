// Where the cells of a block's plane are, and where its spectrum is after a PlaneFft.
//
// A quad of the spectrum has one wavenumber in x and a *group* of them in z, one in each lane. Its
// vector 2 a + b is the cosine (0) or sine (1) coefficient: a in z, b in x.
#pragma once

#include <algorithm>

#include "kernels/fft/fft.hpp"

namespace millrace::inline kernels {

// A line of cells, and how its ends meet.
struct Closure {
  Index cells;
  Index period;  // empty cells fill the rest of it
  FftEnds ends;

  static Closure periodic(Index cells) { return {cells, cells, FftEnds::periodic}; }
  // With the first even period that is quick to transform.
  static Closure anti_periodic(Index cells) {
    return {cells, 2 * fast_size_from(ceil_div(cells, 2)), FftEnds::anti_periodic};
  }

  bool is_periodic() const { return ends == FftEnds::periodic; }
  Index wavenumbers() const { return period / 2 + (is_periodic() ? 1 : 0); }
  template <class Real = double>
  Index groups() const {
    return ceil_div(wavenumbers(), kVectorValues<Real>);
  }
};

// Where things are in a plane, in values from its first cell. One ghost line precedes that cell.
template <class Real>
struct PlaneShape {
  Closure x, z;

  Index x_groups() const { return x.groups<Real>(); }
  Index z_groups() const { return z.groups<Real>() - (folds_highest() ? 1 : 0); }
  // Rather than have a group to itself, the highest cosine in z takes the place of the lowest sine,
  // which is zero. Only a block with no faces does this.
  bool folds_highest() const {
    return x.is_periodic() && z.is_periodic() && z.period % kBundleOf<Real> == 0;
  }
  // A ghost cell follows a line's cells, and its last place is the ghost before the next line.
  Index line_stride() const;
  // Of a line after all the cells and the spectrum, which no transform touches.
  Index spare_line_at() const {
    return std::max(2 * z.wavenumbers() * line_stride(), quad_at(0, z_groups()));
  }
  Index plane_stride() const;
  Index quad_at(Index x_wavenumber, Index z_group) const {
    return (z_group * x.wavenumbers() + x_wavenumber) * kQuadOf<Real>;
  }
};

// Both strides avoid multiples of a large power of two, which would crowd a few sets of the caches.
template <class Real>
Index PlaneShape<Real>::line_stride() const {
  const Index stride = round_up(std::max(x.cells + 2, 2 * x.wavenumbers()), kVectorValues<Real>);
  return stride % (8 * kVectorValues<Real>) == 0 ? stride + kVectorValues<Real> : stride;
}

template <class Real>
Index PlaneShape<Real>::plane_stride() const {
  return (2 * line_stride() + spare_line_at()) | kVectorValues<Real>;
}

}  // namespace millrace::inline kernels
