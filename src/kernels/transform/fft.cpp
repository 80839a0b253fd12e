#include "kernels/transform/fft.hpp"

#include <algorithm>
#include <numeric>

#include "base/portable_math.hpp"
#include "grid/box.hpp"
#include "kernels/transform/fft_passes.hpp"

namespace millrace {
namespace {

// Ends with the largest prime factor, if that is beyond 7.
std::vector<Index> radices_of(Index size) {
  std::vector<Index> radices;
  const auto take = [&](Index radix) {
    radices.push_back(radix);
    size /= radix;
  };
  while (size % 8 == 0 && size % 32 != 16) take(8);
  while (size % 4 == 0) take(4);
  for (Index prime = 2; size > 1; ++prime)
    while (size % prime == 0) take(prime);
  return radices;
}

}  // namespace

Index largest_prime_factor(Index size) {
  if (size == 1) return 1;
  const Index radix = radices_of(size).back();
  return radix % 2 == 0 ? 2 : radix;
}

Index fast_size_from(Index size) {
  while (largest_prime_factor(size) > 7) ++size;
  return size;
}

void append_phase(std::vector<double>& table, Index numerator, Index denominator, double scale) {
  table.push_back(scale * portable::cos_pi(numerator, denominator));
  table.push_back(-scale * portable::sin_pi(numerator, denominator));
}

Fft::Fft(Index size, Ends ends) : places_(size) {
  const Index half_turns = ends == Ends::anti_periodic ? 1 : 0;
  if (largest_prime_factor(size) > kLargestRadix) {
    plan_convolution(half_turns);
  } else {
    plan_passes(radices_of(size), half_turns);
  }
}

void Fft::plan_passes(const std::vector<Index>& radices, Index half_turns) {
  Index runs = 1;
  for (const Index radix : radices) {
    const Index span = size() / runs;
    Pass& pass = passes_.emplace_back(Pass{radix, span, half_turns == 0});
    std::vector<Index> remainders(runs);
    for (Index c = 0; c < runs; ++c) remainders[places_[c] / span] = c;
    for (const Index c : remainders)
      for (Index r = 1; r < radix; ++r)
        append_phase(pass.twiddles, (2 * c + half_turns) * r, runs * radix);
    for (Index r = 1; r <= radix / 2; ++r)
      for (Index n = 1; n <= radix / 2; ++n) append_phase(pass.roots, 2 * r * n, radix);
    for (Index k = 0; k < size(); ++k) places_[k] += k / runs % radix * (span / radix);
    runs *= radix;
  }
}

// With c(n) = exp(-i pi n^2 / size), the transform of f is c times the convolution of c f with
// conj(c), which a longer, convenient transform can do.
void Fft::plan_convolution(Index half_turns) {
  std::iota(places_.begin(), places_.end(), 0);
  padded_ = std::make_unique<Fft>(fast_size_from(2 * size() - 1));
  const Index length = padded_->size();
  Buffer kernel(length * kBundle);
  const Bundles elements{kernel.data()};
  for (Index n = 0; n < size(); ++n) {
    append_phase(chirp_, n * n, size());
    append_phase(twisted_chirp_, n * (n + half_turns), size());
    for (const Index at : {n, wrap(-n, length)}) {
      elements[at][0] = chirp_[2 * n];
      elements[at][kLaneCount] = -chirp_[2 * n + 1];
    }
  }
  padded_->forward(elements, elements, nullptr);
  for (Index n = 0; n < length; ++n)
    for (const Index part : {Index{0}, kLaneCount})
      chirp_spectrum_.push_back(elements[n][part] / static_cast<double>(length));
}

void Fft::convolve(Bundles from, Bundles to, double* scratch, bool inverse) const {
  const Bundles work{scratch};
  multiply_bundles(inverse ? chirp_ : twisted_chirp_, inverse, from, work);
  std::fill(work[size()], work[padded_->size()], 0.0);
  padded_->forward(work, work, nullptr);
  multiply_bundles(chirp_spectrum_, inverse, work, work);
  padded_->inverse(work, work, nullptr);
  multiply_bundles(inverse ? twisted_chirp_ : chirp_, inverse, work, to);
}

namespace {

// Only the first pass reads `from` and only the last writes `to`; the rest work on packed bundles.
template <class Iterator>
void run_passes(Iterator begin, Iterator end, bool inverse, Index size, Bundles from, Bundles to,
                double* scratch, Bundles upcoming) {
  if (begin == end && from.first != to.first) std::copy_n(from[0], kBundle, to[0]);
  const Bundles work = to.stride == kBundle ? to : Bundles{scratch};
  for (Iterator pass = begin; pass != end; ++pass) {
    const Range share = Range{0, size}.part(pass - begin, end - begin);
    const Prefetch prefetch =
        upcoming.first != nullptr ? Prefetch{upcoming.from(share.begin), share.size()} : Prefetch{};
    run_fft_pass(*pass, inverse, size, pass == begin ? from : work, pass + 1 == end ? to : work,
                 prefetch);
  }
}

}  // namespace

void Fft::forward(Bundles from, Bundles to, double* scratch, Bundles upcoming) const {
  if (padded_) return convolve(from, to, scratch, false);
  run_passes(passes_.begin(), passes_.end(), false, size(), from, to, scratch, upcoming);
}

void Fft::inverse(Bundles from, Bundles to, double* scratch, Bundles upcoming) const {
  if (padded_) return convolve(from, to, scratch, true);
  run_passes(passes_.rbegin(), passes_.rend(), true, size(), from, to, scratch, upcoming);
}

}  // namespace millrace
