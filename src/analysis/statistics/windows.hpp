// Time averages are kept in a bounded number of equal windows, which can be dropped and recombined.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "case/case.hpp"
#include "grid/view.hpp"

namespace millrace::inline analysis {

// When the run outgrows them, neighbours are joined in pairs.
inline constexpr Index kMostWindows = 64;

// A sample weighs as much as the step before it, so that an adaptive step favours no state.
struct Window {
  double first_time = 0;
  double last_time = 0;
  Index samples = 0;
  double weight = 0;
  Index budget_samples = 0;
  double budget_weight = 0;

  void join(const Window& later);
};

struct Windows {
  double start_time = 0;
  double length = 0;
  std::vector<Window> all;  // up to the latest sample's; some may have no sample

  static Windows for_case(const Case& settings);

  Index count() const { return std::ssize(all); }
  bool can_hold(double time) const { return (time - start_time) / length < kMostWindows; }
  void join_pairs();
  // Counts a sample, whose window is then the last.
  void add(double time, double weight, bool with_budgets);
  Window total() const;
};

MILLRACE_HAS_JSON(Windows);

// Weighted sums of `width` values, for each window and each of some heights. It is saved as an
// array whose z counts windows, so that any layout can restore it.
class WindowSums {
 public:
  WindowSums(std::string name, Range heights, Index width);

  void add(Index j, Index window, double weight, std::span<const double> values);
  void join_pairs();

  void restore(ArraySource& arrays, Index windows);
  NamedArray array(Index windows) { return {name_, view(windows)}; }

 private:
  View view(Index windows);

  std::string name_;
  Range heights_;
  Index width_;
  Buffer sums_;
};

}  // namespace millrace::inline analysis
