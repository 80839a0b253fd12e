// The complex Fourier transform of eight sequences at once, one in each lane of a bundle.
#pragma once

#include <memory>
#include <vector>

#include "kernels/transform/bundle.hpp"

namespace millrace {

// Appends the real and imaginary parts of scale * exp(-i pi numerator / denominator).
void append_phase(std::vector<double>& table, Index numerator, Index denominator, double scale = 1);

// Any length works. Factors 2, 3, 5 and 7 are fastest, primes up to kLargestRadix cost in
// proportion to their size, and a larger prime makes the transform about five times dearer.
class Fft {
 public:
  static constexpr Index kLargestRadix = 127;

  // Splits each run of `span` elements into `radix` runs, by decimation in frequency.
  struct Pass {
    Index radix;
    Index span;
    std::vector<double> twiddles;  // exp(-2 pi i r n / span) for n < span / radix, 0 < r < radix
    std::vector<double> roots;     // exp(-2 pi i r n / radix) for 0 < r, n <= radix / 2
  };

  explicit Fft(Index size);

  Index size() const { return static_cast<Index>(places_.size()); }
  Index scratch_size() const { return (padded_ ? padded_->size() : size()) * kBundle; }
  // Where the coefficient of frequency k is. Leaving them out of order saves a pass.
  Index place(Index k) const { return places_[k]; }

  // to[place(k)] = sum over n of from[n] exp(-2 pi i k n / size). `from` may be `to`.
  void forward(Bundles from, Bundles to, double* scratch) const;
  // Undoes `forward`, but for a factor of size().
  void inverse(Bundles from, Bundles to, double* scratch) const;

 private:
  void plan_passes(const std::vector<Index>& radices);
  void plan_convolution();
  void convolve(Bundles from, Bundles to, double* scratch, bool inverse) const;

  std::vector<Index> places_;
  std::vector<Pass> passes_;
  // Bluestein's method, for a length with a prime factor beyond kLargestRadix.
  std::unique_ptr<Fft> padded_;
  std::vector<double> chirp_, chirp_spectrum_;
};

}  // namespace millrace
