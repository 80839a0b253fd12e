// The real Fourier transform, in x and z and in place, of one plane of a block.
//
// A real line becomes a cosine and a sine coefficient for each wavenumber l, from which
//
//   f(n) = sum over l of share(l) (cosine(l) cos(t n) - sine(l) sin(t n)).
//
// t is 2 pi l / period on a periodic line, and 2 pi (l + 1/2) / period on an anti-periodic one.
// The share is 2, or 1 where t is 0 or pi.
#pragma once

#include "base/bit_sum.hpp"
#include "kernels/fft/plane_shape.hpp"

namespace millrace::inline kernels {

template <class Real>
class PlaneFft {
 public:
  // One direction. Two real lines go through one complex transform.
  struct Direction {
    explicit Direction(const Closure& closure);

    FftOf<Real> fft;
    Table<std::array<Index, 2>> places;  // of each wavenumber and its opposite, in values
  };

  explicit PlaneFft(const PlaneShape<Real>& shape) : shape_(shape), x_(shape.x), z_(shape.z) {}

  Index scratch_size() const;
  // A transform there and back multiplies by this.
  double factor() const { return 4 * static_cast<double>(shape_.x.period * shape_.z.period); }

  // Reads only the cells. Lanes beyond the last wavenumber become zero. `next`, if not null, is a
  // plane to bring into cache meanwhile. Both ways return the sum of the spectrum's bits.
  BitSum<Real> forward(Real* plane, Real* scratch, const Real* next) const;

  // Also continues the values into one ghost cell each way. Where x is anti-periodic, those in x
  // then gain `x_jumps`. A line's are a bundle after the last line's, and the one ahead is a vector
  // after the one behind. Where z is anti-periodic, the ghost line behind gains what it held
  // before, and the one ahead gains the shape's spare line.
  BitSum<Real> inverse(Real* plane, const Real* x_jumps, Real* scratch, const Real* next) const;

  // The inverse in x alone, from a quad for each wavenumber. Line 2 n + a comes from lane n of
  // vectors 2 a and 2 a + 1. Lines that are null are left out.
  using Lines = std::array<Real*, kBundleOf<Real>>;
  void inverse_in_x(const Real* quads, const Lines& lines, Real* scratch) const;
  // The inverse in z alone, in place, of packed lines that are one bundle wide. Lines 2 l and
  // 2 l + 1 hold the cosines and sines.
  void inverse_in_z(Real* strip, Real* scratch) const;

 private:
  PlaneShape<Real> shape_;
  Direction x_, z_;
};

}  // namespace millrace::inline kernels
