// What a pulsation leaves in the means of a window that does not cover its phases evenly.
#pragma once

#include "analysis/statistics/own_heights.hpp"

namespace millrace::inline analysis {

// Fits that to the windows' mean phases, and takes it out. So it counts neither in a mean, nor as
// an error or a drift. It changes nothing without a pulsation, or if the span is too short.
class PulseFit {
 public:
  // Keeps `windows`, of which those at `fitted` have samples and are fitted.
  PulseFit(const Case& settings, const Windows& windows, std::span<const Index> fitted);

  // `places` has each total's place among the windows, and ends with the fitted ones.
  std::vector<WindowTotals> levelled(std::vector<WindowTotals> totals,
                                     std::span<const Index> places) const;
  // For each fitted window, the factor of its sums in the mean over those that are not `left_out`.
  // The weights, times these, add up to that of the same windows.
  std::vector<double> gains(Range left_out = {}) const;

 private:
  InPlane phase_of(Index place) const;

  const Windows& windows_;
  std::vector<Index> fitted_;
  // A series' least-squares slopes along the two parts of the phase are the sums of its values
  // times these. Empty if nothing is fitted.
  std::vector<InPlane> factors_;
};

}  // namespace millrace::inline analysis
