// The complex Fourier transform of eight sequences at once, one in each lane of a bundle.
#pragma once

#include <memory>
#include <vector>

#include "kernels/fft/bundle.hpp"

namespace millrace::inline kernels {

// Appends the real and imaginary parts of scale * exp(-i pi numerator / denominator).
void append_phase(std::vector<double>& table, Index numerator, Index denominator, double scale = 1);

Index largest_prime_factor(Index size);
// The first size from this one up that has no prime factor beyond Fft::kLargestUnrolled.
Index fast_size_from(Index size);
// What larger prime factors add to a transform there and back, for each real value. For planning.
double extra_transform_seconds(Index size);

// Any length works. Factors up to kLargestUnrolled are fastest, primes up to kLargestRadix cost in
// proportion to their size, and a larger prime makes the transform about five times dearer.
class Fft {
 public:
  static constexpr Index kLargestUnrolled = 13;
  static constexpr Index kLargestRadix = 127;

  // An anti-periodic sequence has frequencies k + 1/2 wherever k is written below.
  enum class Ends { periodic, anti_periodic };

  // Splits each run of `span` elements into `radix` runs. A run holds the frequencies that leave
  // one remainder c when divided by the number of runs.
  struct Pass {
    Index radix;
    Index span;
    bool first_run_plain;  // its twiddles are all 1
    // For each run, exp(-2 pi i c r / (runs radix)) for 0 < r < radix.
    std::vector<double> twiddles;
    // If the radix is not unrolled, exp(-2 pi i r n / radix) for 0 < r, n <= radix / 2.
    std::vector<double> roots;
  };

  explicit Fft(Index size, Ends ends = Ends::periodic);

  Index size() const { return static_cast<Index>(places_.size()); }
  Index scratch_size() const { return (padded_ ? padded_->size() : size()) * kBundle; }
  // Where the coefficient of frequency k is. Leaving them out of order saves a pass.
  Index place(Index k) const { return places_[k]; }

  // to[place(k)] = sum over n of from[n] exp(-2 pi i k n / size). `from` may be `to`.
  void forward(Bundles from, Bundles to, double* scratch, const Prefetch& prefetch = {}) const;
  // Undoes `forward`, but for a factor of size().
  void inverse(Bundles from, Bundles to, double* scratch, const Prefetch& prefetch = {}) const;

 private:
  void plan_passes(const std::vector<Index>& radices, Index half_turns);
  void plan_convolution(Index half_turns);
  void convolve(Bundles from, Bundles to, double* scratch, bool inverse) const;

  std::vector<Index> places_;
  std::vector<Pass> passes_;
  // Bluestein's method, for a length with a prime factor beyond kLargestRadix.
  std::unique_ptr<Fft> padded_;
  std::vector<double> chirp_, twisted_chirp_, chirp_spectrum_;
};

}  // namespace millrace::inline kernels
