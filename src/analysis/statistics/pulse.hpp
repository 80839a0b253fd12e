// What a pulsation leaves in the means of samples that do not cover its phases evenly.
#pragma once

#include "analysis/statistics/windows.hpp"

namespace millrace::inline analysis {

// With fewer, a fit could not tell the pulsation from a drift.
inline constexpr double kFewestPeriods = 4;

// Fits that to the mean phases of the *pieces* of a span, and takes it out. So it counts neither in
// a mean, nor as an error or a drift.
class PulseFit {
 public:
  PulseFit() = default;
  // One that changes nothing. The pieces follow each other, and each has samples.
  explicit PulseFit(std::vector<Window> pieces) : pieces_(std::move(pieces)) {}
  // A fit could take a change of the flow's drive for the pulsation, so such a span gets none. One
  // that `seeks_transient` gives no mean, and does.
  PulseFit(const Case& settings, std::vector<Window> pieces, bool seeks_transient = false);

  const std::vector<Window>& pieces() const { return pieces_; }
  bool is_fitted() const { return !factors_.empty(); }
  // The passive scalars whose walls or sources change within a fitted span. The gains do not hold
  // for their figures, which are plain means.
  const std::vector<Index>& unfitted_scalars() const { return unfitted_scalars_; }
  // A clause for a verdict. It is empty unless a pulsation stays in the means.
  const std::string& fault() const { return fault_; }

  // Of a number with those means in the pieces, along the two parts of the phase.
  InPlane slopes(std::span<const double> means) const;
  // For each piece, the factor of its sums in the mean over those that are not `left_out`. The
  // weights, times these, add up to that of the same pieces.
  std::vector<double> gains(Range left_out = {}) const;

 private:
  // `caution` is added to the variances of the phases.
  void fit(double caution);
  InPlane mean_phase() const;  // with the gains
  double noise_of_gains() const;

  std::vector<Window> pieces_;
  std::vector<InPlane> phases_;
  // A number's least-squares slopes are the sums of its means times these.
  std::vector<InPlane> factors_;
  double weight_ = 0;
  std::vector<Index> unfitted_scalars_;
  std::string fault_;
};

}  // namespace millrace::inline analysis
