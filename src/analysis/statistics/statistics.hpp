// A save's time averages, with error bars.
#pragma once

#include <optional>
#include <vector>

#include "analysis/statistics/profiles.hpp"
#include "analysis/statistics/windows.hpp"

namespace millrace::inline analysis {

class Statistics {
 public:
  // Keeps the windows that reach into the time from `from` to `to`.
  Statistics(const Case& settings, const Windows& windows, ArraySource& arrays,
             std::optional<double> from = {}, std::optional<double> to = {});

  // Each has a sample.
  const std::vector<Window>& windows() const { return windows_; }
  const Window& total() const { return total_; }
  // The error bars are the scatter between this many runs of windows.
  Index batches() const { return batches_; }

  // Without a sample, their values are NaN.
  const std::vector<Quantity>& quantities() const { return quantities_; }
  // Null if there is none.
  const Quantity* find(std::string_view name) const;
  // Of one window alone, without error bars.
  std::vector<Quantity> quantities_of_window(Index window) const;

  double friction_velocity() const { return friction_velocity_; }
  double re_tau() const { return friction_velocity_ / settings_.flow.viscosity; }
  double re_tau_error() const { return re_tau_error_; }  // NaN if unknown
  bool has_wall_units() const { return friction_velocity_ > 0; }
  Quantity in_wall_units(Quantity quantity) const;

 private:
  void load(const std::vector<Index>& places, ArraySource& arrays);
  Averages average(Range windows, Range left_out = {}) const;
  void estimate_errors();

  const Case& settings_;
  std::vector<Window> windows_;
  std::vector<Averages> sums_;  // weighted, for each window
  Window total_;
  Index batches_ = 0;
  std::vector<Quantity> quantities_;
  double friction_velocity_ = 0;
  double re_tau_error_ = 0;
};

}  // namespace millrace::inline analysis
