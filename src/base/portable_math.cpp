#include "base/portable_math.hpp"

// From libquadmath, whose header is private to GCC.
extern "C" {
__float128 sinq(__float128);
__float128 cosq(__float128);
__float128 acosq(__float128);
__float128 tanhq(__float128);
__float128 expq(__float128);
__float128 logq(__float128);
__float128 powq(__float128, __float128);
}

namespace millrace::inline base::portable {

double sin(double x) { return static_cast<double>(sinq(x)); }
double cos(double x) { return static_cast<double>(cosq(x)); }
double tanh(double x) { return static_cast<double>(tanhq(x)); }
double exp(double x) { return static_cast<double>(expq(x)); }
double log(double x) { return static_cast<double>(logq(x)); }
double pow(double x, double y) { return static_cast<double>(powq(x, y)); }

double sin_pi(Index numerator, Index denominator) {
  static const __float128 pi = acosq(-1);
  if (numerator % denominator == 0) return 0;
  return static_cast<double>(sinq(pi * wrap(numerator, 2 * denominator) / denominator));
}

double cos_pi(Index numerator, Index denominator) {
  return sin_pi(2 * numerator + denominator, 2 * denominator);
}

}  // namespace millrace::inline base::portable
