#include "kernels/fft/fft.hpp"

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/portable_math.hpp"
#include "kernels/fft/fft_passes.hpp"

namespace millrace::inline kernels {
namespace {

struct Factoring {
  std::vector<Index> radices;  // falling
  Index cost = 0;
};

// Into radices up to `largest`, if it can be done.
std::optional<Factoring> cheapest_factoring(Index size, Index largest) {
  constexpr Index kCostOfPass = 10;  // its loads and stores, where the arithmetic costs the radix
  if (size == 1) return Factoring{};
  std::optional<Factoring> best;
  for (Index radix = largest; radix > 1; --radix) {
    std::optional<Factoring> found =
        size % radix == 0 ? cheapest_factoring(size / radix, radix) : std::nullopt;
    if (!found) continue;
    found->radices.insert(found->radices.begin(), radix);
    found->cost += kCostOfPass + radix;
    if (!best || found->cost < best->cost) best = found;
  }
  return best;
}

std::vector<Index> radices_of(Index size) {
  std::vector<Index> radices;
  while (largest_prime_factor(size) > Fft::kLargestUnrolled) {
    radices.push_back(largest_prime_factor(size));
    size /= radices.back();
  }
  const std::vector<Index> rest = cheapest_factoring(size, Fft::kLargestUnrolled).value().radices;
  radices.insert(radices.end(), rest.begin(), rest.end());
  return radices;
}

}  // namespace

Index largest_prime_factor(Index size) {
  for (Index factor = 2; factor * factor <= size; ++factor)
    while (size % factor == 0 && size > factor) size /= factor;
  return size;
}

Index fast_size_from(Index size) {
  while (largest_prime_factor(size) > Fft::kLargestUnrolled) ++size;
  return size;
}

double extra_transform_seconds(Index size) {
  double seconds = 0;
  for (Index prime = largest_prime_factor(size); prime > Fft::kLargestUnrolled;
       prime = largest_prime_factor(size /= prime))
    seconds += 0.04e-9 * static_cast<double>(std::min(prime, Fft::kLargestRadix));
  return seconds;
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
    for (Index r = 1; radix > kLargestUnrolled && r <= radix / 2; ++r)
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

void Fft::forward(Bundles from, Bundles to, double* scratch, const Prefetch& prefetch) const {
  if (padded_) return convolve(from, to, scratch, false);
  run_fft_passes(passes_, false, from, to, scratch, prefetch);
}

void Fft::inverse(Bundles from, Bundles to, double* scratch, const Prefetch& prefetch) const {
  if (padded_) return convolve(from, to, scratch, true);
  run_fft_passes(passes_, true, from, to, scratch, prefetch);
}

}  // namespace millrace::inline kernels
