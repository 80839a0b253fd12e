// The storage of a block's faces, laid out as kernels/poisson/stack_solve.hpp says.
#pragma once

#include "base/bit_sum.hpp"
#include "kernels/lanes/bundle.hpp"

namespace millrace::inline pressure {

// As WrongBits takes it.
inline constexpr const char* kWaitingFaces = "the faces of the pressure's solve";

// The faces at the two ends of one direction, as traces or charges, and in cells or modes of y.
template <class Real>
class FacesOf {
 public:
  // `groups` are those of the other direction, or 0 if there are no faces.
  FacesOf(Index groups, Index ny) : groups_(groups), ny_(ny), values_(groups * stride()) {}

  Index groups() const { return groups_; }
  Index stride() const { return (ny_ * kQuadOf<Real>) | kVectorValues<Real>; }
  // Null if there are no faces.
  Real* quad(Index group, Index j = 0) {
    return groups_ > 0 ? &values_[group * stride() + j * kQuadOf<Real>] : nullptr;
  }
  BitSum<Real> bits() const { return bit_sum(values_.data(), values_.size()); }

 private:
  Index groups_, ny_;
  BufferOf<Real> values_;
};
using Faces = FacesOf<double>;

}  // namespace millrace::inline pressure
