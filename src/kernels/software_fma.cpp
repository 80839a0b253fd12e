#include "kernels/software_fma.hpp"

#include <immintrin.h>

#include <limits>

namespace millrace::inline kernels {
namespace {

constexpr unsigned kFlushing = _MM_FLUSH_ZERO_ON | _MM_DENORMALS_ZERO_ON;
constexpr double kLeastNormal = std::numeric_limits<double>::min();
// The library splits a product into parts, which for smaller factors can be subnormal.
constexpr double kLeastSafe = 0x1p-400;

bool is_safe(double x) { return x == 0 || std::abs(x) >= kLeastSafe; }

double flushed(double x) { return std::abs(x) < kLeastNormal ? std::copysign(0.0, x) : x; }

// The instruction flushes a result that would be subnormal if it were rounded to all 53 bits. So
// one that only subnormal rounding lifts to the least normal number is found by doubling it.
double flushing_fma(double a, double b, double c) {
  const double result = std::fma(flushed(a), flushed(b), flushed(c));
  if (std::abs(result) != kLeastNormal) return flushed(result);
  const double twice = std::fma(2 * flushed(a), flushed(b), 2 * flushed(c));
  return std::abs(twice) < 2 * kLeastNormal ? std::copysign(0.0, result) : result;
}

}  // namespace

double software_fma(double a, double b, double c) {
  const unsigned mode = _mm_getcsr();
  if ((mode & kFlushing) == 0 || (is_safe(a) && is_safe(b) && is_safe(c))) return std::fma(a, b, c);
  // The compiler may move arithmetic across a change of mode, but not a call that it cannot see.
  double (*const volatile unseen)(double, double, double) = flushing_fma;
  _mm_setcsr(mode & ~kFlushing);
  const double result = unseen(a, b, c);
  _mm_setcsr(mode);
  return result;
}

}  // namespace millrace::inline kernels
