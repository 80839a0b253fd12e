// Arithmetic on a pair of waves, compiled once for each Highway target.
#if defined(MILLRACE_TRANSFORM_WAVES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_TRANSFORM_WAVES_INL
#undef MILLRACE_TRANSFORM_WAVES_INL
#else
#define MILLRACE_TRANSFORM_WAVES_INL
#endif

#include "kernels/fft/complex-inl.hpp"
#include "kernels/fft/waves.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::lanes {

// The amplitudes of a wave and its opposite, or a cell's sheets, or its traces.
struct Couple {
  Complex first, second;
};

HWY_INLINE Couple operator+(const Couple& a, const Couple& b) {
  return {a.first + b.first, a.second + b.second};
}
HWY_INLINE Couple operator*(Real a, const Couple& b) { return {a * b.first, a * b.second}; }
HWY_INLINE Couple plus_times(const Couple& c, Real a, const Couple& b) {
  return {plus_times(c.first, a, b.first), plus_times(c.second, a, b.second)};
}

HWY_INLINE Couple load_couple(const double* from) { return {load(from), load(from + kBundle)}; }
HWY_INLINE void store(const Couple& value, double* to) {
  store(value.first, to);
  store(value.second, to + kBundle);
}

HWY_INLINE Couple load_pair(const double* row, const WavePair& pair) {
  return {load(row + pair.at), load(row + pair.opposite_at)};
}
HWY_INLINE void store_pair(const Couple& value, double* row, const WavePair& pair) {
  store(value.first, row + pair.at);
  store(value.second, row + pair.opposite_at);
}

// What the sheets add to the pair's right-hand sides.
HWY_INLINE Couple source_of(const Couple& sheets, const WavePair& pair) {
  const Complex even = minus_times(sheets.first, all(pair.versine), sheets.second);
  return {plus_i_times(even, all(pair.sin), sheets.second),
          minus_i_times(even, all(pair.sin), sheets.second)};
}

// What the pair's amplitudes add to the traces.
HWY_INLINE Couple traces_of(const Couple& p, const WavePair& pair) {
  const Complex sum = all(pair.share) * (p.first + p.second);
  return {sum, plus_i_times(all(pair.versine) * sum, all(pair.sin), p.first - p.second)};
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::lanes
HWY_AFTER_NAMESPACE();

#endif
