// The Fourier transform of contiguous real lines, eight at a time.
#pragma once

#include <array>
#include <complex>
#include <span>

#include "kernels/fft/fft.hpp"

namespace millrace::inline kernels {

// The bundles that hold a line's spectrum: frequency k is lane k % 8 of bundle k / 8.
constexpr Index spectrum_bundles(Index size) { return ceil_div(size / 2 + 1, kLaneCount); }

class RealFft {
 public:
  // Each is aligned to the widest vector, and has room for a whole number of those. To transform
  // fewer than eight lines, repeat one.
  using Lines = std::array<double*, kLaneCount>;

  explicit RealFft(Index size);

  Index scratch_size() const { return work_size() + fft_.scratch_size(); }

  // Gives each line f the spectrum F(k) = sum over n of f(n) exp(-2 pi i k n / size), for
  // k <= size / 2. Lanes beyond those become zero. A spectrum may overwrite its line.
  void forward(const Lines& lines, const BundleLines& spectra, double* scratch) const;
  // Undoes `forward`, but for a factor of the size.
  void inverse(const BundleLines& spectra, const Lines& lines, double* scratch) const;

  // The same spectra for plain arrays. `lines` holds any number of lines end to end, and `spectra`
  // size / 2 + 1 values for each. `scratch` grows as needed; keep one for each thread.
  void forward(std::span<const double> lines, std::span<std::complex<double>> spectra,
               Buffer& scratch) const;

  struct Tables {
    Index size;
    // The element of the work space that holds each frequency, for whole bundles of frequencies.
    Table<Index> places;
    // exp(-2 pi i k / size) for k <= size / 4, and its half.
    Table<double> twiddles, half_twiddles;
  };

 private:
  Index work_size() const { return (round_up(fft_.size(), kLaneCount) + 2) * kBundle; }

  // An even line is read as half as many complex values; an odd one gets zero imaginary parts.
  Fft fft_;
  Tables tables_;
};

}  // namespace millrace::inline kernels
