// journal/slow-means.md has the measurements behind the constants.
#include "analysis/statistics/estimator.hpp"

#include <cmath>

namespace millrace::inline analysis {
namespace {

// Most flows have a faint memory that outlasts many batches, and that one run cannot see.
constexpr double kForFaintMemory = 1.1;
// What for_memory gives independent batches, in the mean.
constexpr double kForUsualMemory = 1.2;

// The widening for batches whose neighbours have that correlation, if it fades geometrically. It is
// measured about their own mean, which hides more of it the stronger it is.
double for_memory(double measured, double batches) {
  if (!(measured > 0)) return 1;
  const double correlation = std::min(measured * (1 + measured), 1 - 1 / (2 * batches));
  return std::sqrt((1 + correlation) / (1 - correlation));
}

// The formula is within 0.3% from four degrees on, and 2% at three.
double students_factor(double freedom) {
  if (freedom < 3) return freedom < 2 ? 6.98 : 2.26;
  return 1 + 1.25 / freedom + 1.9 / (freedom * freedom);
}

}  // namespace

Estimator::Estimator(PulseFit pulse, Index batches, double widening)
    : pulse_(std::move(pulse)), gains_(pulse_.gains()), widening_(widening) {
  constexpr Index kFewestBatches = 4;
  const Range all{0, std::ssize(gains_)};
  batches = std::min(batches, all.size());
  // A fit takes two degrees of freedom, and their part of the scatter.
  const auto of_pieces = static_cast<double>(all.size() - 1);
  const double left = of_pieces - (pulse_.is_fitted() ? 2 : 0);
  const double freedom = std::min(static_cast<double>(batches - 1), left);
  if (batches < kFewestBatches) return;
  for_few_ = students_factor(freedom) * std::sqrt(of_pieces / left);
  for (Index batch = 0; batch < batches; ++batch)
    gains_without_.push_back(pulse_.gains(all.part(batch, batches)));
}

Estimator Estimator::for_pieces(PulseFit pulse, double share) const {
  Estimator other(std::move(pulse), std::llround(share * static_cast<double>(batches())),
                  widening_);
  other.for_memory_ = for_memory_;
  return other;
}

Estimator Estimator::steadied() const {
  Estimator steady = *this;
  steady.for_memory_ = for_memory_.value_or(kForFaintMemory * kForUsualMemory);
  return steady;
}

Estimator Estimator::without_memory() const {
  Estimator plain = *this;
  plain.for_memory_ = 1;
  return plain;
}

double Estimator::jackknife_error(std::span<const double> estimates) const {
  if (estimates.empty()) return std::nan("");
  const auto count = static_cast<double>(estimates.size());
  double mean = 0, squares = 0, steps = 0;
  for (const double estimate : estimates) mean += estimate / count;
  for (const double estimate : estimates) squares += (estimate - mean) * (estimate - mean);
  for (std::size_t n = 1; n < estimates.size(); ++n)
    steps += (estimates[n] - estimates[n - 1]) * (estimates[n] - estimates[n - 1]);
  const double variance = squares * (count - 1) / count;
  if (variance == 0) return 0;
  const double memory =
      for_memory_ ? *for_memory_ : kForFaintMemory * for_memory(1 - steps / (2 * variance), count);
  return widening_ * for_few_ * memory * std::sqrt(variance);
}

}  // namespace millrace::inline analysis
