#include "kernels/transform/real_fft.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/transform/real_fft.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/transform/complex-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::HWY_NAMESPACE::lanes {
namespace {

// Transposes kWidth vectors, by exchanging ever larger off-diagonal blocks.
HWY_INLINE void transpose([[maybe_unused]] Real* rows) {
#if HWY_TARGET != HWY_SCALAR
#pragma GCC unroll 4
  for (Index i = 0; i < kWidth; i += 2) {
    const Real a = rows[i], b = rows[i + 1];
    rows[i] = hn::InterleaveLower(kTag, a, b);
    rows[i + 1] = hn::InterleaveUpper(kTag, a, b);
  }
#if HWY_TARGET == HWY_AVX3
#pragma GCC unroll 4
  for (const Index i : {0, 1, 4, 5}) {
    const Real a = rows[i], b = rows[i + 2];
    rows[i] = hn::OddEvenBlocks(hn::SwapAdjacentBlocks(b), a);
    rows[i + 2] = hn::OddEvenBlocks(b, hn::SwapAdjacentBlocks(a));
  }
#endif
#if HWY_TARGET <= HWY_AVX2
#pragma GCC unroll 4
  for (Index i = 0; i < kWidth / 2; ++i) {
    const Real a = rows[i], b = rows[i + kWidth / 2];
    rows[i] = hn::ConcatLowerLower(kTag, b, a);
    rows[i + kWidth / 2] = hn::ConcatUpperUpper(kTag, b, a);
  }
#endif
#endif
}

// to(i)[j] = from(j)[i] for i and j below kLaneCount.
template <class From, class To>
HWY_INLINE void transpose_square(const From& from, const To& to) {
  for (Index i = 0; i < kLaneCount; i += kWidth)
    for (Index j = 0; j < kLaneCount; j += kWidth) {
      Real rows[kWidth];
#pragma GCC unroll 8
      for (Index n = 0; n < kWidth; ++n) rows[n] = load_real(from(j + n) + i);
      transpose(rows);
#pragma GCC unroll 8
      for (Index n = 0; n < kWidth; ++n) store(rows[n], to(i + n) + j);
    }
}

template <bool kToTile, class InLine, class InTile>
HWY_INLINE void move_square(const InLine& in_line, const InTile& in_tile) {
  if (kToTile) return transpose_square(in_line, in_tile);
  transpose_square(in_tile, in_line);
}

// Moves the lines' values to or from the tile, where each line has a lane.
template <bool kToTile>
void move_values(Index size, const RealFft::Lines lines, double* tile) {
  const Index step = size % 2 == 0 ? kLaneCount : kBundle;
  for (Index i = 0; i < size; i += kLaneCount)
    move_square<kToTile>([&](Index line) { return lines[line] + i; },
                         [&](Index n) { return tile + (i + n) * step; });
}

template <bool kToTile>
void move_spectra(const RealFft::Tables& tables, const RealFft::Lines lines, Bundles tile) {
  const Index* const places = tables.places.data();
  const Index end = static_cast<Index>(tables.places.size());
  for (Index k = 0; k < end; k += kLaneCount)
    for (Index part = 0; part < kBundle; part += kLaneCount)
      move_square<kToTile>([&](Index line) { return lines[line] + 2 * k + part; },
                           [&](Index n) { return tile[places[k + n]] + part; });
}

// Between Z, the transform of f(2n) + i f(2n + 1), and F. With h = size / 2,
// 2 F(k) = Z(k) + conj Z(h - k) - i exp(-2 pi i k / size) (Z(k) - conj Z(h - k)).
template <bool kInverse>
void untangle(const RealFft::Tables& tables, Bundles tile) {
  const Index half = tables.size / 2;
  const Index* const places = tables.places.data();
  const double* const twiddles = tables.twiddles.data();
  for (Index k = 0; 2 * k <= half; ++k)
    for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
      double* const low = tile[places[k]] + lane;
      double* const high = tile[places[half - k]] + lane;
      const Complex a = load(low), b = load(!kInverse && k == 0 ? low : high);
      const Complex sum{a.re + b.re, a.im - b.im}, gap{a.re - b.re, a.im + b.im};
      if (kInverse) {
        const Complex turned = times_conjugate(gap, twiddles + 2 * k);
        store(plus_i(sum, turned), low);
        store(Complex{sum.re + turned.im, turned.re - sum.im}, high);
      } else {
        const Complex turned = times(gap, twiddles + 2 * k);
        store(all(0.5) * minus_i(sum, turned), low);
        store(Complex{all(0.5) * (sum.re - turned.im), all(-0.5) * (sum.im + turned.re)}, high);
      }
    }
}

}  // namespace
}  // namespace millrace::HWY_NAMESPACE::lanes

namespace millrace::HWY_NAMESPACE {

void real_forward(const RealFft::Tables& tables, const Fft& fft, const RealFft::Lines& lines,
                  Bundles tile, double* scratch, Bundles upcoming) {
  const bool even = tables.size % 2 == 0;
  lanes::move_values<true>(tables.size, lines, tile.first);
  if (!even)
    for (Index n = 0; n < tables.size; ++n) std::fill_n(tile[n] + kLaneCount, kLaneCount, 0.0);
  fft.forward(tile, tile, scratch, upcoming);
  if (even) lanes::untangle<false>(tables, tile);
  std::fill_n(tile[fft.size() + 1], kBundle, 0.0);
  lanes::move_spectra<false>(tables, lines, tile);
}

void real_inverse(const RealFft::Tables& tables, const Fft& fft, const RealFft::Lines& lines,
                  Bundles tile, double* scratch, Bundles upcoming) {
  using namespace lanes;
  move_spectra<true>(tables, lines, tile);
  // These imaginary parts are zero, but for round-off from the transforms across lines.
  std::fill_n(tile[tables.places[0]] + kLaneCount, kLaneCount, 0.0);
  if (tables.size % 2 == 0) {
    std::fill_n(tile[fft.size()] + kLaneCount, kLaneCount, 0.0);
    untangle<true>(tables, tile);
  } else {
    for (Index k = 1; 2 * k < tables.size; ++k)
      for (Index lane = 0; lane < kLaneCount; lane += kWidth)
        store(conjugate(load(tile[fft.place(k)] + lane)), tile[fft.place(tables.size - k)] + lane);
  }
  fft.inverse(tile, tile, scratch, upcoming);
  move_values<false>(tables.size, lines, tile.first);
}

}  // namespace millrace::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace {

HWY_EXPORT(real_forward);
HWY_EXPORT(real_inverse);

namespace {

// Eight lines fill as many bundles as an even size's transform has, and half as many as an odd's.
Bundles upcoming_of(const RealFft::Tables& tables, double* first) {
  return {first, tables.size % 2 == 0 ? kBundle : kLaneCount};
}

}  // namespace

// Two elements follow the complex transform in the tile: an even line's highest frequency, and
// the zero that fills the last bundle's spare lanes.
RealFft::RealFft(Index size) : fft_(size % 2 == 0 ? size / 2 : size), tables_{size} {
  tables_.places.assign(spectrum_bundles(size) * kLaneCount, fft_.size() + 1);
  for (Index k = 0; k <= size / 2; ++k) tables_.places[k] = k < fft_.size() ? fft_.place(k) : k;
  for (Index k = 0; k <= size / 4; ++k) append_phase(tables_.twiddles, 2 * k, size);
}

void RealFft::forward(const Lines& lines, double* scratch, double* upcoming) const {
  HWY_DYNAMIC_DISPATCH(real_forward)
  (tables_, fft_, lines, {scratch}, scratch + tile_size(), upcoming_of(tables_, upcoming));
}

void RealFft::inverse(const Lines& lines, double* scratch, double* upcoming) const {
  HWY_DYNAMIC_DISPATCH(real_inverse)
  (tables_, fft_, lines, {scratch}, scratch + tile_size(), upcoming_of(tables_, upcoming));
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
    forward(copies, scratch.data());
    for (Index n = 0; n < used; ++n)
      for (Index k = 0; k < frequencies; ++k) {
        const double* value = copies[n] + k / kLaneCount * kBundle + k % kLaneCount;
        spectra[(first + n) * frequencies + k] = {value[0], value[kLaneCount]};
      }
  }
}

}  // namespace millrace
#endif
