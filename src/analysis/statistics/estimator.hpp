// How the sums of the pieces of a span give a mean and its error. Every figure goes by this.
#pragma once

#include "analysis/statistics/pulse.hpp"

namespace millrace::inline analysis {

class Estimator {
 public:
  Estimator() = default;
  // It has no batches if the pieces are too few for errors.
  Estimator(PulseFit pulse, Index batches, double widening = 1);
  // For other pieces, which cover that share of this span.
  Estimator for_pieces(PulseFit pulse, double share = 1) const;
  // One that allows all numbers the same memory, and does not read it from each one's batches. Its
  // errors scatter far less, so that the largest of very many is not one of chance.
  Estimator steadied() const;
  // One that allows for no memory. It can tell that a run has settled, but gives no error to show.
  Estimator without_memory() const;

  const PulseFit& pulse() const { return pulse_; }
  Index batches() const { return std::ssize(gains_without_); }
  Range pieces_in(Index batch) const { return Range{0, std::ssize(gains_)}.part(batch, batches()); }

  // A mean is that of the pieces' sums and weights, each times its gain.
  std::span<const double> gains() const { return gains_; }
  std::span<const double> gains_without(Index batch) const { return gains_without_[batch]; }

  // The standard error of a number that is `without(batch)` if a batch is left out; or NaN. Twice
  // the error covers the truth 95% of the time, also if the batches are few, or resemble their
  // neighbours.
  double error_of(const auto& without) const {
    std::array<double, kMostWindows> estimates;
    for (Index batch = 0; batch < batches(); ++batch) estimates.at(batch) = without(batch);
    return jackknife_error(std::span(estimates).first(batches()));
  }

 private:
  double jackknife_error(std::span<const double> estimates) const;

  PulseFit pulse_;
  std::vector<double> gains_;
  std::vector<std::vector<double>> gains_without_;
  double widening_ = 1;
  double for_few_ = 1;                // a further widening, for the few degrees of freedom
  std::optional<double> for_memory_;  // if it is the same for all numbers
};

}  // namespace millrace::inline analysis
