// Takes the samples behind the time averages, without making a step wait.
#pragma once

#include <optional>
#include <vector>

#include "analysis/statistics/sample.hpp"
#include "analysis/statistics/spectra.hpp"
#include "analysis/statistics/windows.hpp"
#include "messages/reduction.hpp"

namespace millrace::inline analysis {

inline constexpr const char* kMomentsArray = "statistics_moments";
inline constexpr const char* kBudgetsArray = "statistics_budgets";

// Each rank sums its planes, and the row's first rank keeps the averages. A sample's sums travel
// while the run goes on, and are collected at the next sample or save: always in the same order.
class Sampler {
 public:
  Sampler(const Case& settings, Team& team);

  void restore(Windows windows, ArraySource& arrays);
  void observe(const Flow& flow);

  // Collects what is in flight. Empty on all but the row's first rank.
  std::vector<NamedArray> arrays();
  const Windows& windows() const { return windows_; }

 private:
  struct InFlight {
    double weight;
    bool with_budgets;
  };

  void sample(const Flow& flow);
  void collect();

  const Case& settings_;
  Team& team_;
  Range heights_;
  Windows windows_;
  std::optional<InFlight> in_flight_;

  std::vector<MomentSums<>> moments_;
  std::vector<BudgetSums> budgets_;
  Reduction moment_reduction_;
  Reduction budget_reduction_;
  Spectra spectra_;

  // On the row's first rank: the moments, the budgets, then the spectra of each height.
  std::vector<WindowSums> kept_;
};

}  // namespace millrace::inline analysis
