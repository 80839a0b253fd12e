// The complex Fourier transform of many sequences at once, one in each lane of a bundle.
#pragma once

#include <memory>
#include <vector>

#include "base/table.hpp"
#include "kernels/fft/fft_sizes.hpp"
#include "kernels/lanes/bundle.hpp"

namespace millrace::inline kernels {

// Bundles for a transform to bring into cache, a few at a time, so that memory works while it
// computes. They are counted across the lines first.
template <class Real>
struct Prefetch {
  const BundleLinesOf<Real>* lines = nullptr;
  Index first = 0, count = 0;
};

// An anti-periodic sequence has frequencies k + 1/2 wherever k is written below.
enum class FftEnds { periodic, anti_periodic };

// Splits each run of `span` elements into `radix` runs. A run holds the frequencies that leave one
// remainder c when divided by the number of runs.
template <class Real>
struct FftPass {
  Index radix;
  Index span;
  bool first_run_plain;  // its twiddles are all 1
  // For each run, exp(-2 pi i c r / (runs radix)) for 0 < r < radix.
  Table<Real> twiddles;
  // If the radix is not unrolled, exp(-2 pi i r n / radix) for 0 < r, n <= radix / 2.
  Table<Real> roots;
};

// Appends the real and imaginary parts of scale * exp(-i pi numerator / denominator).
template <class Real>
void append_phase(std::vector<Real>& table, Index numerator, Index denominator, double scale = 1);

// Any length works. Factors up to kLargestUnrolled are fastest, primes up to kLargestRadix cost in
// proportion to their size, and a larger prime makes the transform about five times dearer.
template <class Real>
class FftOf {
 public:
  explicit FftOf(Index size, FftEnds ends = FftEnds::periodic);

  Index size() const { return static_cast<Index>(places_.size()); }
  Index scratch_size() const { return (padded_ ? padded_->size() : size()) * kBundleOf<Real>; }
  // Where the coefficient of frequency k is. Leaving them out of order saves a pass.
  Index place(Index k) const { return places_[k]; }

  // to[place(k)] = sum over n of from[n] exp(-2 pi i k n / size). `from` may be `to`.
  void forward(BundlesOf<Real> from, BundlesOf<Real> to, Real* scratch,
               const Prefetch<Real>& prefetch = {}) const;
  // Undoes `forward`, but for a factor of size().
  void inverse(BundlesOf<Real> from, BundlesOf<Real> to, Real* scratch,
               const Prefetch<Real>& prefetch = {}) const;

 private:
  void plan_passes(Index size, Index half_turns);
  void plan_convolution(Index size, Index half_turns);
  void convolve(BundlesOf<Real> from, BundlesOf<Real> to, Real* scratch, bool inverse) const;

  Table<Index> places_;
  Table<FftPass<Real>> passes_;
  // Bluestein's method, for a length with a prime factor beyond kLargestRadix.
  std::unique_ptr<FftOf> padded_;
  Table<Real> chirp_, twisted_chirp_, chirp_spectrum_;
};

using Fft = FftOf<double>;

}  // namespace millrace::inline kernels
