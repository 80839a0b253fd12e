// A fused multiply-add for processors that have none.
#pragma once

#include <cmath>

namespace millrace::inline kernels {

// a b + c, with the bits that the instruction would give, also while the thread flushes subnormal
// numbers to zero.
double software_fma(double a, double b, double c);
// The library works on floats in double, where nothing is subnormal.
inline float software_fma(float a, float b, float c) { return std::fma(a, b, c); }

}  // namespace millrace::inline kernels
