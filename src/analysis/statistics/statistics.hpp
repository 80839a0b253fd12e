// A save's time averages, with error bars.
#pragma once

#include <vector>

#include "analysis/statistics/convergence.hpp"
#include "analysis/statistics/profiles.hpp"
#include "case/ambient.hpp"

namespace millrace::inline analysis {

class Statistics {
 public:
  // What becomes of the figures of withheld.hpp. Only a check of the sums themselves keeps them.
  enum class Spoilt { withheld, kept };

  // Without `span.from` or the case's start time, it leaves out the transient.
  Statistics(const Case& whole_case, Windows windows, ArraySource& arrays,
             const TimeSpan& span = {}, Spoilt spoilt = Spoilt::withheld);

  // Adds the bulky quantities, which take far more reading. They cover whole slots of windows.
  void add_bulky(ArraySource& arrays);

  void count_in(std::span<const Shortfall> of_averages) { convergence_.count_in(of_averages); }

  const Case& settings() const { return settings_; }  // of the ambient flow, which they describe
  const Convergence& convergence() const { return convergence_; }
  const Window& total() const { return convergence_.total; }
  const Symmetry& symmetry() const { return symmetry_; }
  const Window& bulky_total() const { return bulky_total_; }
  // Those averaged that have a sample.
  const std::vector<Window>& windows() const { return windows_; }

  // Without a sample, their values are NaN.
  const std::vector<Quantity>& quantities() const { return quantities_; }
  // Null if there is none.
  const Quantity* find(std::string_view name) const { return find_quantity(quantities_, name); }
  // Of one window alone, without error bars.
  std::vector<Quantity> quantities_of_window(Index window) const;

  // NaN while unknown.
  double re_tau() const;
  double re_tau_error() const;
  double friction_velocity() const;
  double bulk_velocity() const;
  double bulk_velocity_error() const { return bulk_velocity_error_; }

  bool has_wall_units() const;
  Quantity in_wall_units(Quantity quantity) const;
  Coordinate in_wall_units(Coordinate coordinate) const;

 private:
  // The rows of a run of slots, by height and then by slot.
  struct Stored {
    Box box;
    std::vector<double> sums;
    ConstView view() const { return ConstView::packed(sums.data(), box); }
  };

  Stored read(const StatisticKind& kind, Range slots, ArraySource& arrays) const;
  void forget_evenly_spaced_costly_samples();
  Averages average(Range windows) const;                  // they count among `windows()`
  Averages average(std::span<const double> gains) const;  // as an Estimator gives them
  void add_swing(std::optional<Phasor> known, Averages& averages) const;
  void estimate_errors();
  // The quantities as they would be if the flow had wandered by one error, in each way that it can.
  std::vector<std::vector<Quantity>> wandered() const;
  void raise_errors_to_floors();
  void give_plain_means_to_unfitted_scalars();
  void withhold_spoilt(std::span<Quantity> quantities) const;
  // For an average with those quantities, and that friction velocity.
  double wall_unit(Dimension dimension, const std::vector<Quantity>& quantities,
                   double friction) const;

  const Case& whole_;
  Ambient ambient_{whole_};
  const Case& settings_ = ambient_.settings();
  Spoilt spoilt_;
  Windows stored_;
  Swing swing_;
  Symmetry symmetry_;
  Regime regime_;
  ByStatistic<Stored> sums_;
  Convergence convergence_;
  std::vector<Index> places_;  // of `windows_`, among those stored
  std::vector<Window> windows_;
  Window bulky_total_;
  std::vector<Quantity> quantities_;
  double bulk_velocity_error_;
};

}  // namespace millrace::inline analysis
