// How a disturbance fades along a line of cells.
//
// Away from its sources, a solution of 2 p(n) - p(n-1) - p(n+1) + shift p(n) = f(n) is the sum of
// two parts. One falls by a constant ratio from each cell to the next, and the other to the last.
#pragma once

#include <cmath>

#include "base/numbers.hpp"

namespace millrace::inline pressure {

// x87 extended precision, whose operations are exactly rounded.
using Wide = long double;

// Unlike std::complex, it calls no library, so its bits are the same everywhere.
template <class T>
struct ComplexOf {
  T re = 0, im = 0;

  friend ComplexOf operator+(ComplexOf a, ComplexOf b) { return {a.re + b.re, a.im + b.im}; }
  friend ComplexOf operator-(ComplexOf a, ComplexOf b) { return {a.re - b.re, a.im - b.im}; }
  friend ComplexOf operator*(T a, ComplexOf b) { return {a * b.re, a * b.im}; }
  friend ComplexOf operator*(ComplexOf a, ComplexOf b) {
    return {a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re};
  }
  friend ComplexOf operator/(ComplexOf a, ComplexOf b) {
    return (1 / b.norm()) * (a * ComplexOf{b.re, -b.im});
  }
  T norm() const { return re * re + im * im; }
};
using Amplitude = ComplexOf<double>;
using WideComplex = ComplexOf<Wide>;

inline Amplitude rounded(WideComplex value) {
  return {static_cast<double>(value.re), static_cast<double>(value.im)};
}

// A ratio, with 1 - ratio kept beside it, which keeps its digits when the ratio is near 1.
struct Decay {
  WideComplex ratio{1}, loss{0};

  // Over one cell. The shift is not a negative real number.
  static Decay of_shift(WideComplex shift);
  Decay over(Index cells) const;
};

}  // namespace millrace::inline pressure
