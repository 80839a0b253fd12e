#include "analysis/statistics/estimator.hpp"

#include <cmath>

namespace millrace::inline analysis {

Estimator::Estimator(PulseFit pulse, Index batches, double widening)
    : pulse_(std::move(pulse)), gains_(pulse_.gains()), widening_(widening) {
  constexpr double kLeastFreedom = 3;
  const Range all{0, std::ssize(gains_)};
  batches = std::min(batches, all.size());
  // A fit takes two degrees of freedom, and their part of the scatter.
  const auto of_pieces = static_cast<double>(all.size() - 1);
  const double left = of_pieces - (pulse_.is_fitted() ? 2 : 0);
  const double freedom = std::min(static_cast<double>(batches - 1), left);
  if (freedom < kLeastFreedom) return;
  // Within 0.3% of Student's exact factor from four degrees on, and 2% at three.
  const double student = 1 + 1.25 / freedom + 1.9 / (freedom * freedom);
  for_few_ = student * std::sqrt(of_pieces / left);
  for (Index batch = 0; batch < batches; ++batch)
    gains_without_.push_back(pulse_.gains(all.part(batch, batches)));
}

Estimator Estimator::for_pieces(PulseFit pulse, double share) const {
  return {std::move(pulse), std::llround(share * static_cast<double>(batches())), widening_};
}

double Estimator::jackknife_error(std::span<const double> estimates) const {
  if (estimates.empty()) return std::nan("");
  const auto count = static_cast<double>(estimates.size());
  double mean = 0, squares = 0;
  for (const double estimate : estimates) mean += estimate / count;
  for (const double estimate : estimates) squares += (estimate - mean) * (estimate - mean);
  return widening_ * (for_few_ * std::sqrt(squares * (count - 1) / count));
}

}  // namespace millrace::inline analysis
