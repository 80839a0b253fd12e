// The sum of the bits in some parts of one plane of an array.
#pragma once

#include <span>

#include "base/bit_sum.hpp"
#include "grid/view.hpp"

namespace millrace::inline kernels {

// Of plane j, within each of the boxes, whose heights do not count. They may hold ghosts. Nothing
// outside them is read.
template <class Real>
BitSum<Real> plane_bits(const BasicView<Real>& array, Index j, std::span<const Box> boxes);

template <class Real>
struct FramedBits {
  BitSum<Real> inner = 0;
  BitSum<Real> frame = 0;  // the rest of the outer box
};

}  // namespace millrace::inline kernels
