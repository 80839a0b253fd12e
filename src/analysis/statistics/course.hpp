// The course of a run, window by window, in all that must be steady before it has converged.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "analysis/statistics/own_heights.hpp"
#include "analysis/statistics/pulse.hpp"
#include "analysis/statistics/series.hpp"

namespace millrace::inline analysis {

// Something that must be steady.
struct Watched {
  std::string name;
  Series series;
  std::optional<double> scale;  // of changes that matter; by default its own mean
};

// How much of a scalar the fluid holds, and the rate at which it passes through.
struct ScalarStore {
  Watched mean;
  Series throughput;
  double rounding;
};

// Takes a pulsation out of the flow and the stress. `windows` end with the pieces of `pulse`.
std::vector<WindowTotals> levelled(std::vector<WindowTotals> totals,
                                   std::span<const Window> windows, const PulseFit& pulse,
                                   const Case& settings);

class Course {
 public:
  Course() = default;
  // The case is held within the span. Each window has a weight, and totals over all heights.
  Course(const Case& settings, bool is_sheared, std::vector<double> weights,
         std::vector<WindowTotals> windows);

  Series series_of(const auto& value) const {
    Series series{weights_};
    for (const WindowTotals& totals : totals_) series.values.push_back(std::invoke(value, totals));
    return series;
  }

  Series transfer, turbulent_energy, vv;
  std::vector<Watched> steady;      // all but the turbulence and the stress
  std::vector<Watched> free_bulks;  // those of them that are bulk velocities
  std::vector<ScalarStore> stores;

 private:
  void watch_scalar(const Case& settings, std::size_t n);

  std::vector<double> weights_;
  std::vector<WindowTotals> totals_;
};

}  // namespace millrace::inline analysis
