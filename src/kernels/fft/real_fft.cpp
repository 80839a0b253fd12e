#include "kernels/fft/real_fft.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/fft/real_fft.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/lanes/squares-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::lanes {
namespace {

// Eight lines, each in a lane of the complex transform's elements.
struct Work {
  Work(const RealFft::Tables& tables, double* first)
      : elements{first}, size(tables.size), places(tables.places.data()) {}

  bool even() const { return size % 2 == 0; }
  double* value(Index i) const { return elements.first + i * (even() ? kLaneCount : kBundle); }
  double* frequency(Index k) const { return elements[places[k]]; }

  void take_values(const RealFft::Lines lines) const {
    for (Index i = 0; i < size; i += kLaneCount)
      transpose_square([&](Index line) { return lines[line] + i; },
                       [&](Index n) { return value(i + n); });
  }

  void give_values(const RealFft::Lines lines) const {
    for (Index i = 0; i < size; i += kLaneCount)
      transpose_square([&](Index n) { return value(i + n); },
                       [&](Index line) { return lines[line] + i; });
  }

  HWY_INLINE void take_bundle(const BundleLines& spectra, Index bundle) const {
    for (Index part = 0; part < kBundle; part += kLaneCount)
      transpose_square(
          [&](Index line) { return spectra.first[line] + bundle * spectra.stride + part; },
          [&](Index n) { return frequency(bundle * kLaneCount + n) + part; });
  }

  HWY_INLINE void give_bundle(const BundleLines& spectra, Index bundle) const {
    for (Index part = 0; part < kBundle; part += kLaneCount)
      transpose_square(
          [&](Index n) { return frequency(bundle * kLaneCount + n) + part; },
          [&](Index line) { return spectra.first[line] + bundle * spectra.stride + part; });
  }

  // Between Z, the transform of f(2n) + i f(2n + 1), and F, for one bundle's frequencies k and
  // their mirror images. With h = size / 2,
  // 2 F(k) = Z(k) + conj Z(h - k) - i exp(-2 pi i k / size) (Z(k) - conj Z(h - k)).
  template <bool kInverse>
  HWY_INLINE void untangle(Index bundle, const double* twiddles) const {
    const Index end = std::min((bundle + 1) * kLaneCount, size / 4 + 1);
    const Vector<double> half = all(0.5);
    for (Index k = bundle * kLaneCount; k < end; ++k)
      for (Index lane = 0; lane < kLaneCount; lane += kWidth<double>) {
        double* const low = frequency(k) + lane;
        double* const high = frequency(size / 2 - k) + lane;
        const Complex<double> a = load(low), b = load(high);
        const Complex<double> sum{a.re + b.re, a.im - b.im}, gap{a.re - b.re, a.im + b.im};
        if (kInverse) {
          const Complex<double> turned = times_conjugate(gap, twiddles + 2 * k);
          store(plus_i(sum, turned), low);
          store(Complex<double>{sum.re + turned.im, turned.re - sum.im}, high);
        } else {
          const Complex<double> turned = times(gap, twiddles + 2 * k);
          const Vector<double> re = half * sum.re, im = half * sum.im;
          store(Complex<double>{re + turned.im, im - turned.re}, low);
          store(Complex<double>{re - turned.im, hn::Neg(im + turned.re)}, high);
        }
      }
  }

  Bundles elements;
  Index size;
  const Index* places;
};

// Bundles leave from both ends of the spectrum, each as soon as it is untangled.
void give_spectra(const RealFft::Tables& tables, const Work work, const BundleLines spectra) {
  Index low = 0, high = spectrum_bundles(work.size);
  if (work.even()) {
    const Index half = work.size / 2;
    std::copy_n(work.frequency(0), kBundle, work.frequency(half));
    for (; low * kLaneCount <= half / 2; ++low) {
      work.untangle<false>(low, tables.half_twiddles.data());
      work.give_bundle(spectra, low);
      if (high > low + 1 && (high - 1) * kLaneCount > half - (low + 1) * kLaneCount)
        work.give_bundle(spectra, --high);
    }
  }
  for (; low < high; ++low) work.give_bundle(spectra, low);
}

// The imaginary parts of the lowest frequency and an even size's highest are zero, but for
// round-off from the transforms across lines.
void take_even_spectra(const RealFft::Tables& tables, const Work work, const BundleLines spectra) {
  const Index half = work.size / 2;
  Index high = spectrum_bundles(work.size);
  for (Index low = 0; low * kLaneCount <= half / 2; ++low) {
    if (low < high) work.take_bundle(spectra, low);
    while (high > low + 1 && high * kLaneCount > half - (low + 1) * kLaneCount + 1)
      work.take_bundle(spectra, --high);
    if (low == 0)
      for (const Index k : {Index{0}, half})
        std::fill_n(work.frequency(k) + kLaneCount, kLaneCount, 0.0);
    work.untangle<true>(low, tables.twiddles.data());
  }
}

void take_odd_spectra(const Fft& fft, const Work work, const BundleLines spectra) {
  for (Index bundle = 0; bundle < spectrum_bundles(work.size); ++bundle)
    work.take_bundle(spectra, bundle);
  std::fill_n(work.frequency(0) + kLaneCount, kLaneCount, 0.0);
  for (Index k = 1; 2 * k < work.size; ++k)
    for (Index lane = 0; lane < kLaneCount; lane += kWidth<double>)
      store(conjugate(load(work.frequency(k) + lane)),
            work.elements[fft.place(work.size - k)] + lane);
}

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE::lanes

namespace millrace::inline kernels::HWY_NAMESPACE {

void real_forward(const RealFft::Tables& tables, const Fft& fft, const RealFft::Lines& lines,
                  const BundleLines& spectra, std::pair<double*, double*> scratch) {
  using namespace lanes;
  const Work work(tables, scratch.first);
  work.take_values(lines);
  if (!work.even())
    for (Index n = 0; n < work.size; ++n)
      std::fill_n(work.elements[n] + kLaneCount, kLaneCount, 0.0);
  fft.forward(work.elements, work.elements, scratch.second);
  std::fill_n(work.elements[fft.size() + 1], kBundle, 0.0);
  give_spectra(tables, work, spectra);
}

void real_inverse(const RealFft::Tables& tables, const Fft& fft, const BundleLines& spectra,
                  const RealFft::Lines& lines, std::pair<double*, double*> scratch) {
  using namespace lanes;
  const Work work(tables, scratch.first);
  if (work.even()) {
    take_even_spectra(tables, work, spectra);
  } else {
    take_odd_spectra(fft, work, spectra);
  }
  fft.inverse(work.elements, work.elements, scratch.second);
  work.give_values(lines);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(real_forward);
HWY_EXPORT(real_inverse);

// Two elements follow the complex transform in the work space: an even line's highest frequency,
// and the zero that fills the last bundle's spare lanes.
RealFft::RealFft(Index size) : fft_(size % 2 == 0 ? size / 2 : size) {
  std::vector<Index> places(spectrum_bundles(size) * kLaneCount, fft_.size() + 1);
  for (Index k = 0; k <= size / 2; ++k) places[k] = k < fft_.size() ? fft_.place(k) : k;
  std::vector<double> twiddles;
  for (Index k = 0; k <= size / 4; ++k) append_phase(twiddles, 2 * k, size);
  std::vector<double> halves = twiddles;
  for (double& part : halves) part /= 2;
  tables_ = {size, std::move(places), std::move(twiddles), std::move(halves)};
}

void RealFft::forward(const Lines& lines, const BundleLines& spectra, double* scratch) const {
  const auto kernel = HWY_DYNAMIC_DISPATCH(real_forward);
  kernel(tables_, fft_, lines, spectra, {scratch, scratch + work_size()});
}

void RealFft::inverse(const BundleLines& spectra, const Lines& lines, double* scratch) const {
  const auto kernel = HWY_DYNAMIC_DISPATCH(real_inverse);
  kernel(tables_, fft_, spectra, lines, {scratch, scratch + work_size()});
}

void RealFft::forward(std::span<const double> lines, std::span<std::complex<double>> spectra,
                      Buffer& scratch) const {
  const Index size = tables_.size, frequencies = size / 2 + 1;
  const Index room = spectrum_bundles(size) * kBundle;
  const Index needed = scratch_size() + kLaneCount * room;
  if (scratch.size() < needed) scratch = Buffer(needed);
  const Index count = static_cast<Index>(lines.size()) / size;
  for (Index first = 0; first < count; first += kLaneCount) {
    const Index used = std::min(kLaneCount, count - first);
    Lines copies;
    for (Index n = 0; n < kLaneCount; ++n)
      copies[n] = &scratch[scratch_size() + std::min(n, used - 1) * room];
    for (Index n = 0; n < used; ++n) std::copy_n(&lines[(first + n) * size], size, copies[n]);
    forward(copies, {copies}, scratch.data());
    for (Index n = 0; n < used; ++n)
      for (Index k = 0; k < frequencies; ++k) {
        const double* value = copies[n] + k / kLaneCount * kBundle + k % kLaneCount;
        spectra[(first + n) * frequencies + k] = {value[0], value[kLaneCount]};
      }
  }
}

}  // namespace millrace::inline kernels
#endif
