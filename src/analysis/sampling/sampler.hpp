// Takes the samples behind the time averages.
#pragma once

#include <optional>
#include <vector>

#include "analysis/sampling/histograms.hpp"
#include "analysis/sampling/plane_spectra.hpp"
#include "analysis/statistics/windows.hpp"
#include "messages/reduction.hpp"

namespace millrace::inline analysis {

// Each rank sums over its block, and each height's averages end up on the rank that keeps it. A
// sample makes one hop after each step, so that its messages have arrived before they are needed. A
// save hurries it through the same hops, and so changes no bit.
class Sampler {
 public:
  Sampler(const Case& settings, Team& team);

  void restore(Windows windows, ArraySource& arrays);
  void observe(const Flow& flow);

  // Completes the sample in flight.
  void finish();
  // Only straight after `finish`: the sums at this rank's heights.
  std::vector<NamedArray> arrays();
  ConstView moments();

  const Windows& windows() const { return windows_; }

 private:
  enum class Hop { transform_lines, relay_modes, send_sums, relay_sums, keep_sums, none };

  void sample(const Flow& flow);
  void add_costly_sums(const Flow& flow);
  void find_plane_moments();
  void send_spectrogram_lines(const Flow& flow);
  void hop();
  void keep_sums();
  template <class Sums>
  void add_rows(Statistic statistic, std::vector<Sums>& planes);

  const Case& settings_;
  const Grid& grid_;
  Team& team_;
  Windows windows_;
  Index costly_period_;  // in samples

  // The sample in flight.
  Hop next_hop_ = Hop::none;
  double weight_ = 0;
  bool costly_ = false;

  // For each height.
  std::vector<MomentSums<>> moments_;
  std::vector<BudgetSums> budgets_;
  std::vector<QuadrantSums<>> quadrants_;
  std::vector<PlaneMoments> planes_;
  std::vector<std::array<double, kVariableCount>> origins_;

  Reduction plane_reduction_;
  HeightSums sums_;
  std::array<LineSpectra, 2> spectra_, spectrograms_;  // along x and z
  PlaneSpectra plane_spectra_;
  Histograms histograms_;
  std::vector<WindowSums> kept_;
};

}  // namespace millrace::inline analysis
