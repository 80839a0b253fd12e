// Takes the samples behind the time averages.
#pragma once

#include <optional>
#include <vector>

#include "analysis/sampling/flow_sampler.hpp"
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
  // Of a statistic that is kept at every height. It may be empty.
  ConstView sums_of(Statistic statistic);

  const Windows& windows() const { return windows_; }

 private:
  enum class Hop { transform_lines, relay_modes, send_sums, relay_sums, keep_sums, none };

  void sample(const Flow& flow);
  void set_origins(const Flow& flow);
  void add_costly_sums(const Flow& flow);
  void start_plane_means();
  void finish_plane_means();
  void send_spectrogram_lines(const Flow& flow);
  void hop();
  void keep_sums();
  void complete(Statistic statistic, Index j, std::span<double> row);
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
  std::vector<double> plane_sums_;  // behind the means and variances
  std::vector<double> p_origins_;
  std::vector<PlaneMeans> origins_;
  std::vector<PlaneVariances> variances_;

  Reduction plane_reduction_, pressure_reduction_;
  HeightSums sums_;
  FlowSampler flow_sampler_;
  std::vector<LineSpectra> spectra_, spectrograms_;  // along x and z, and then the scalars'
  PlaneSpectra plane_spectra_;
  Histograms histograms_;
  std::vector<WindowSums> kept_;
};

}  // namespace millrace::inline analysis
