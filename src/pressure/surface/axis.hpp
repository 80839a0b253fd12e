// One horizontal direction of a block, and its ring: the blocks in line with it along that way.
#pragma once

#include <vector>

#include "base/constant.hpp"
#include "grid/layout.hpp"
#include "kernels/fft/plane_shape.hpp"
#include "kernels/poisson/stack_solve.hpp"

namespace millrace::inline pressure {

// A direction that is cut is closed anti-periodically, which is never singular, and has faces. One
// that is not keeps its true, periodic ends, unless its length is so awkward that it is cheaper to
// pad it and then join the block to itself.
inline Closure closure_of(Index cells, Index blocks) {
  constexpr Index kLargestCheapPrime = 29;
  const bool periodic = blocks == 1 && largest_prime_factor(cells) <= kLargestCheapPrime;
  return periodic ? Closure::periodic(cells) : Closure::anti_periodic(cells);
}

// The tables of a direction's wavenumbers, in groups of a vector.
template <class Real>
class Wavenumbers {
 public:
  Wavenumbers(const Closure& closure, double spacing);

  WavenumberGroup<Real> group(Index index) const {
    return {&shifts_[index * kVectorValues<Real>], &ends_[index * kQuadOf<Real>]};
  }

 private:
  Table<Real> shifts_, ends_;
};

class Axis {
 public:
  Axis(std::vector<Index> cuts, Index place, double spacing);

  const std::vector<Index>& cuts() const { return cuts_; }
  Index place() const { return place_; }
  Index blocks() const { return std::ssize(cuts_) - 1; }
  bool has_faces() const { return !closure_.is_periodic(); }
  double spacing() const { return *spacing_; }
  const Closure& closure() const { return closure_; }

  double shift(Index wavenumber) const { return group(0).shifts[wavenumber]; }
  WavenumberGroup<double> group(Index index) const { return wavenumbers_.group(index); }

  // The kernels' traces are half of the true ones, and their charges, in units of p, are the true
  // ones over twice this.
  double charge_unit() const {
    return static_cast<double>(closure_.period) * spacing() * spacing();
  }

 private:
  std::vector<Index> cuts_;
  Index place_;
  Constant<double> spacing_;
  Closure closure_;
  Wavenumbers<double> wavenumbers_;
};

}  // namespace millrace::inline pressure
