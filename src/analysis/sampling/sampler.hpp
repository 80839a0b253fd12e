// Takes the samples behind the time averages.
#pragma once

#include <optional>
#include <vector>

#include "analysis/sampling/flow_sampler.hpp"
#include "analysis/sampling/histograms.hpp"
#include "analysis/sampling/local_sampler.hpp"
#include "analysis/sampling/plane_spectra.hpp"
#include "analysis/statistics/pressure_mean.hpp"
#include "analysis/statistics/windows.hpp"
#include "base/checksum_guard.hpp"
#include "case/ambient.hpp"
#include "messages/reduction.hpp"

namespace millrace::inline analysis {

// Each rank sums over its block, and each height's averages end up on the rank that keeps it. A
// sample reads the flow once, and waits for nothing then. Its hops follow at fixed ages, so that
// its messages have arrived before they are needed. A save hurries it through them, and changes no
// bit. Quadrants, and the budgets of scalars and forces, take a field's profile for its planes'
// means. Only a local average waits for its messages at once, since they may be as large as a
// field.
class Sampler {
 public:
  Sampler(const Case& whole, Team& team);

  void restore(Windows windows, ArraySource& arrays);
  void observe(const Flow& flow);
  // Of the step after the one last observed.
  bool may_sample(Step step) const;

  // Completes the sample in flight.
  void finish();
  // Only straight after `finish`: the sums at this rank's heights.
  std::vector<NamedArray> arrays();
  // Of a statistic that is kept at every height. It may be empty. Throws WrongBits.
  ConstView sums_of(Statistic statistic);

  const Windows& windows() const { return windows_; }
  const std::vector<LocalSampler>& locals() const { return locals_; }

  // Throws WrongBits.
  void verify_sums();

 private:
  enum class Hop {
    send_spectrogram_lines,
    transform_lines,
    use_plane_means,
    relay_modes,
    send_sums,
    relay_sums,
    keep_sums,
    none
  };

  void sample(const Flow& whole, double weight);
  void add_to_local_averages(const Flow& flow, const ScalarLevels& levels);
  void keep_profiles(const Flow& flow);
  void start_plane_means();
  void add_about_plane_means();
  void read_spectrogram_lines(const Flow& flow);
  void hop();
  std::uint64_t checksum() const;
  void keep_sums();
  void complete(Statistic statistic, Index j, std::span<double> row);
  template <class Sums>
  void add_rows(Statistic statistic, std::vector<Sums>& planes);

  const Case& whole_;  // of the windows and the local averages
  const Ambient ambient_{whole_};
  const Case& settings_ = ambient_.settings();  // of the planes
  const Grid& grid_;
  Team& team_;
  Windows windows_;

  // The sample in flight.
  Hop next_hop_ = Hop::none;
  Step sampled_;
  double weight_ = 0;
  bool costly_ = false;

  // For each height.
  std::vector<MomentSums<>> moments_;
  std::vector<BudgetSums> budgets_;
  std::vector<QuadrantSums<>> quadrants_;
  std::vector<double> plane_sums_;    // behind the means and variances
  std::vector<PlaneMeans> profiles_;  // from j = -1
  std::vector<PlaneMeans> shifts_;    // for the next spectra
  std::vector<PlaneMeans> means_;
  std::vector<PlaneVariances> variances_;

  Reduction plane_reduction_;
  HeightSums sums_;
  FlowSampler flow_sampler_;
  std::vector<LineSpectra> spectra_, spectrograms_;  // along x and z, and then the scalars'
  PlaneSpectra plane_spectra_;
  Histograms histograms_;
  std::vector<WindowSums> kept_;

  std::vector<LocalSampler> locals_;
  PressureMean pressure_mean_{grid_, team_};
  std::optional<Reduction> pressure_sum_;  // only if there are `locals_`
  // Over the windows, and the sample's weight, profiles and shifts. A flip during a change would be
  // forgotten, so each change is brief.
  ChecksumGuard guard_{[this] { return checksum(); }, kWaitingSample};
};

}  // namespace millrace::inline analysis
