#include "kernels/fft/fft.hpp"

#include <algorithm>
#include <numeric>

#include "base/dispatch.hpp"
#include "base/portable_math.hpp"
#include "kernels/fft/fft_passes.hpp"

namespace millrace::inline kernels {

template <class Real>
void append_phase(std::vector<Real>& table, Index numerator, Index denominator, double scale) {
  table.push_back(static_cast<Real>(scale * portable::cos_pi(numerator, denominator)));
  table.push_back(static_cast<Real>(-scale * portable::sin_pi(numerator, denominator)));
}
MILLRACE_IN_BOTH_PRECISIONS(append_phase);

template <class Real>
FftOf<Real>::FftOf(Index size, FftEnds ends) {
  const Index half_turns = ends == FftEnds::anti_periodic ? 1 : 0;
  if (largest_prime_factor(size) > kLargestRadix) {
    plan_convolution(size, half_turns);
  } else {
    plan_passes(size, half_turns);
  }
}

template <class Real>
void FftOf<Real>::plan_passes(Index size, Index half_turns) {
  std::vector<Index> places(size);
  std::vector<FftPass<Real>> passes;
  Index runs = 1;
  for (const Index radix : radices_of(size)) {
    const Index span = size / runs;
    std::vector<Index> remainders(runs);
    for (Index c = 0; c < runs; ++c) remainders[places[c] / span] = c;
    std::vector<Real> twiddles, roots;
    for (const Index c : remainders)
      for (Index r = 1; r < radix; ++r)
        append_phase(twiddles, (2 * c + half_turns) * r, runs * radix);
    for (Index r = 1; radix > kLargestUnrolled && r <= radix / 2; ++r)
      for (Index n = 1; n <= radix / 2; ++n) append_phase(roots, 2 * r * n, radix);
    passes.push_back({radix, span, half_turns == 0, std::move(twiddles), std::move(roots)});
    for (Index k = 0; k < size; ++k) places[k] += k / runs % radix * (span / radix);
    runs *= radix;
  }
  places_ = std::move(places);
  passes_ = std::move(passes);
}

// With c(n) = exp(-i pi n^2 / size), the transform of f is c times the convolution of c f with
// conj(c), which a longer, convenient transform can do.
template <class Real>
void FftOf<Real>::plan_convolution(Index size, Index half_turns) {
  std::vector<Index> places(size);
  std::iota(places.begin(), places.end(), 0);
  padded_ = std::make_unique<FftOf<Real>>(fast_size_from(2 * size - 1));
  const Index length = padded_->size();
  BufferOf<Real> kernel(length * kBundleOf<Real>);
  const BundlesOf<Real> elements{kernel.data()};
  std::vector<Real> chirp, twisted_chirp, chirp_spectrum;
  for (Index n = 0; n < size; ++n) {
    append_phase(chirp, n * n, size);
    append_phase(twisted_chirp, n * (n + half_turns), size);
    for (const Index at : {n, wrap(-n, length)}) {
      elements[at][0] = chirp[2 * n];
      elements[at][kVectorValues<Real>] = -chirp[2 * n + 1];
    }
  }
  padded_->forward(elements, elements, nullptr);
  for (Index n = 0; n < length; ++n)
    for (const Index part : {Index{0}, kVectorValues<Real>})
      chirp_spectrum.push_back(elements[n][part] / static_cast<Real>(length));
  places_ = std::move(places);
  chirp_ = std::move(chirp);
  twisted_chirp_ = std::move(twisted_chirp);
  chirp_spectrum_ = std::move(chirp_spectrum);
}

template <class Real>
void FftOf<Real>::convolve(BundlesOf<Real> from, BundlesOf<Real> to, Real* scratch,
                           bool inverse) const {
  const BundlesOf<Real> work{scratch};
  multiply_bundles(inverse ? chirp_ : twisted_chirp_, inverse, from, work);
  std::fill(work[size()], work[padded_->size()], Real{0});
  padded_->forward(work, work, nullptr);
  multiply_bundles(chirp_spectrum_, inverse, work, work);
  padded_->inverse(work, work, nullptr);
  multiply_bundles(inverse ? twisted_chirp_ : chirp_, inverse, work, to);
}

template <class Real>
void FftOf<Real>::forward(BundlesOf<Real> from, BundlesOf<Real> to, Real* scratch,
                          const Prefetch<Real>& prefetch) const {
  if (padded_) return convolve(from, to, scratch, false);
  run_fft_passes<Real>(passes_, false, from, to, scratch, prefetch);
}

template <class Real>
void FftOf<Real>::inverse(BundlesOf<Real> from, BundlesOf<Real> to, Real* scratch,
                          const Prefetch<Real>& prefetch) const {
  if (padded_) return convolve(from, to, scratch, true);
  run_fft_passes<Real>(passes_, true, from, to, scratch, prefetch);
}

template class FftOf<double>;
template class FftOf<float>;

}  // namespace millrace::inline kernels
