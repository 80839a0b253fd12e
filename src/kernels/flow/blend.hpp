// Moves a predicted field a part of the way towards another, in place:
//
//   own += share (target - own + offset + push),      share = along_x + along_z (1 - along_x).
//
// A cell whose change is 0 keeps its bits. Whole vectors are read, and written back, past the ends
// of the lines.
#pragma once

#include "kernels/flow/projection.hpp"

namespace millrace::inline kernels {

// Where one field lives. Both count from the block's first cell, and take in its far faces.
template <class Real>
struct Shares {
  const Real* along_x = nullptr;
  const Real* along_z = nullptr;
};

// In one plane, `weight` times the rise of a pressure across the field's faces. Both planes begin
// at the block's first cell. A scalar has none.
template <class Real>
struct Push {
  const Real *behind = nullptr, *ahead = nullptr;
  Index stride = 0;  // of their rows
  double weight = 0;
};

template <class Real>
struct Blended {
  BasicView<Real> own;
  BasicView<const Real> target;
  double offset = 0;  // between their planes' means
  Shares<Real> shares;
  Push<Real> push, push_above;  // only the divergence reads the second, and only of v
};

// A part of plane j, counted from the block's first cell.
struct BlendedCells {
  Index j = 0;
  Range rows, cells;
};

template <class Real>
struct BlendGains {
  double sum = 0, squares = 0;
  BitSum<Real> bits = 0;
};

template <class Real>
BlendGains<Real> blend_cells(const Blended<Real>& field, const BlendedCells& part);

template <class Real>
struct BlendedDivergence {
  double largest = 0;  // of the result, in magnitude
  BitSum<Real> bits = 0;
};

// Adds `scale` times the divergence of the change that blend_cells is yet to make. It reads each
// component on the cells' far faces too. v changes only in the planes of `inner_faces`.
template <class Real>
BlendedDivergence<Real> add_divergence_of_blend(std::span<const Blended<Real>> velocity,
                                                Range inner_faces, const Spacing& spacing,
                                                double scale, const BasicView<Real>& divergence,
                                                const BlendedCells& part);

}  // namespace millrace::inline kernels
