// The least-squares fit of a signal to the terms of a local average's record.
#pragma once

#include <cmath>
#include <complex>
#include <numeric>

#include "analysis/statistics/local_shape.hpp"

namespace millrace::inline analysis {

// A basis that is orthonormal over a record's samples, for a shape with at most that many terms.
template <Index kTerms>
class PhaseFit {
 public:
  using Parts = std::array<double, kTerms>;

  // `powers` are the record's sums from its first_power on.
  PhaseFit(const LocalShape& shape, const double* powers)
      : count_(shape.terms), weight_(powers[0]) {
    std::array<Parts, kTerms> products{}, images{};  // the latter are the former times the basis
    for (Index m = 0; m < count_; ++m)
      for (Index n = 0; n < count_; ++n)
        products[m][n] = sum_of_product(shape, powers, m, n) / weight_;
    for (Index term = 0; term < count_; ++term) {
      Parts next{}, image{};
      next[term] = 1;
      for (Index earlier = 0; earlier < term; ++earlier) {
        const double share = product(next, images[earlier]);
        for (Index n = 0; n < term; ++n) next[n] -= share * basis_[earlier][n];
      }
      for (Index n = 0; n < count_; ++n) image[n] = product(products[n], next);
      const double square = product(next, image);
      if (square < kLeastSpread || next[0] * next[0] > kMostLeverage * square) {
        if (term == 1) reaches_middle_ = std::abs(next[0]) < kNegligibleOffset;
        continue;
      }
      for (Index n = 0; n < count_; ++n) {
        basis_[term][n] = next[n] / std::sqrt(square);
        images[term][n] = image[n] / std::sqrt(square);
      }
    }
  }

  // Whether the samples tell the mean at the middle of their phase.
  bool reaches_middle() const { return reaches_middle_; }

  // A signal's parts along the basis, from its sums with the terms, which lie `stride` apart.
  Parts parts_of(const double* sums, Index stride) const {
    Parts parts{};
    for (Index term = 0; term < count_; ++term)
      for (Index n = 0; n <= term; ++n) parts[term] += basis_[term][n] * sums[n * stride] / weight_;
    return parts;
  }

  // The fit at that middle, in the mean over any pulsation.
  double at_middle(const Parts& parts) const {
    double value = 0;
    for (Index term = 0; term < count_; ++term) value += parts[term] * basis_[term][0];
    return value;
  }

  // The mean product of two fits.
  static double product(const Parts& a, const Parts& b) {
    return std::inner_product(a.begin(), a.end(), b.begin(), 0.0);
  }

 private:
  // A term is left out if the samples hardly tell it from earlier ones, or if it would raise the
  // variance of the mean's noise by more than this factor.
  static constexpr double kLeastSpread = 1e-6;
  static constexpr double kMostLeverage = 25;
  // The samples count as being at the middle of their phase if their mean offset is under this.
  static constexpr double kNegligibleOffset = 0.01;

  // Two tones multiply to those of the sum and the difference of their orders.
  static double sum_of_product(const LocalShape& shape, const double* powers, Index m, Index n) {
    if (shape.tones == 1) return powers[m + n];
    using Complex = std::complex<double>;
    const double* const sums = powers + m % shape.powers + n % shape.powers;
    const Index stride = 2 * shape.powers - 1;
    const auto harmonic = [&](Index order) {
      return order == 0 ? sums[0]
                        : Complex(sums[(2 * order - 1) * stride], sums[2 * order * stride]);
    };
    // A tone is the real part of its harmonic times this.
    const auto turn = [](Index tone) { return tone > 0 && tone % 2 == 0 ? Complex(0, -1) : 1.0; };
    const Index high = std::max(m, n) / shape.powers, low = std::min(m, n) / shape.powers;
    const Index a = (high + 1) / 2, b = (low + 1) / 2;
    return (turn(high) * (turn(low) * harmonic(a + b) + std::conj(turn(low)) * harmonic(a - b)))
               .real() /
           2;
  }

  Index count_;
  double weight_;
  std::array<Parts, kTerms> basis_{};  // as sums of the terms; zero for one that is left out
  bool reaches_middle_ = true;
};

}  // namespace millrace::inline analysis
