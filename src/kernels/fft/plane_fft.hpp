// The real Fourier transform, in x and z and in place, of one plane of a block.
//
// A real line becomes a cosine and a sine coefficient for each wavenumber l, from which
//
//   f(n) = sum over l of share(l) (cosine(l) cos(t n) - sine(l) sin(t n)).
//
// t is 2 pi l / period on a periodic line, and 2 pi (l + 1/2) / period on an anti-periodic one.
// The share is 2, or 1 where t is 0 or pi.
#pragma once

#include "kernels/fft/fft.hpp"

namespace millrace::inline kernels {

// A *quad* is four vectors. In a spectrum, it has one wavenumber in x and a *group* of eight in z,
// one in each lane. Vector 2 a + b is the cosine (0) or sine (1) coefficient: a in z, b in x.
inline constexpr Index kQuad = 4 * kLaneCount;

// A line of cells, and how its ends meet.
struct Closure {
  Index cells;
  Index period;  // empty cells fill the rest of it
  Fft::Ends ends;

  static Closure periodic(Index cells) { return {cells, cells, Fft::Ends::periodic}; }
  // With the first even period that is quick to transform.
  static Closure anti_periodic(Index cells) {
    return {cells, 2 * fast_size_from(ceil_div(cells, 2)), Fft::Ends::anti_periodic};
  }

  bool is_periodic() const { return ends == Fft::Ends::periodic; }
  Index wavenumbers() const { return period / 2 + (is_periodic() ? 1 : 0); }
  Index groups() const { return ceil_div(wavenumbers(), kLaneCount); }
};

// Where things are in a plane, in doubles from its first cell. One ghost line precedes that cell.
struct PlaneShape {
  Closure x, z;

  // A line's last place is the next line's ghost cell.
  Index line_stride() const;
  Index plane_stride() const;
  Index quad_at(Index x_wavenumber, Index z_group) const {
    return (z_group * x.wavenumbers() + x_wavenumber) * kQuad;
  }
};

class PlaneFft {
 public:
  // One direction. Two real lines go through one complex transform.
  struct Direction {
    explicit Direction(const Closure& closure);

    Fft fft;
    std::vector<std::array<Index, 2>> places;  // of each wavenumber and its opposite, in doubles
  };

  explicit PlaneFft(const PlaneShape& shape) : shape_(shape), x_(shape.x), z_(shape.z) {}

  Index scratch_size() const;
  // A transform there and back multiplies by this.
  double factor() const { return 4 * static_cast<double>(shape_.x.period * shape_.z.period); }

  // Reads only the cells. Lanes beyond the last wavenumber become zero. `next`, if not null, is a
  // plane to bring into cache meanwhile.
  void forward(double* plane, double* scratch, const double* next) const;

  // Also continues the values by one cell backwards, into the ghost cells. Where x is
  // anti-periodic, those behind in x then gain `x_jumps`, which has a bundle of cosines and sines
  // for each group in z. Where z is, the ghost line gains what it held before.
  void inverse(double* plane, const double* x_jumps, double* scratch, const double* next) const;

  // The inverse in x alone, from a quad for each wavenumber. Line 2 n + a comes from lane n of
  // vectors 2 a and 2 a + 1. Lines that are null are left out.
  using Lines = std::array<double*, kBundle>;
  void inverse_in_x(const double* quads, const Lines& lines, double* scratch) const;

 private:
  PlaneShape shape_;
  Direction x_, z_;
};

}  // namespace millrace::inline kernels
