#include "analysis/statistics/windows.hpp"

#include <cmath>
#include <utility>

#include "base/json.hpp"

namespace millrace::inline analysis {

void Window::join(const Window& later) {
  if (later.samples == 0) return;
  if (samples == 0) first_time = later.first_time;
  last_time = later.last_time;
  samples += later.samples;
  weight += later.weight;
  budget_samples += later.budget_samples;
  budget_weight += later.budget_weight;
}

Windows Windows::for_case(const Case& settings) {
  // Start short, since the length only ever grows: the time to flow an eighth of a half-height.
  const double speed = std::abs(settings.flow.expected_bulk_velocity);
  Windows windows{settings.statistics.start_time.value_or(0),
                  settings.statistics.window.value_or(0.125 / (speed > 0 ? speed : 1))};
  windows.all.reserve(kMostWindows);
  return windows;
}

void Windows::join_pairs() {
  for (Index window = 1; window < count(); ++window) {
    if (window % 2 == 0) all[window / 2] = {};
    all[window / 2].join(all[window]);
  }
  all.resize(ceil_div(count(), 2));
  length *= 2;
}

void Windows::add(double time, double weight, bool with_budgets) {
  all.resize(static_cast<Index>((time - start_time) / length) + 1);
  all.back().join({time, time, 1, weight, with_budgets ? 1 : 0, with_budgets ? weight : 0});
}

Window Windows::total() const {
  Window sum;
  for (const Window& window : all) sum.join(window);
  return sum;
}

MILLRACE_JSON(Window, first_time, last_time, samples, weight, budget_samples, budget_weight)
MILLRACE_JSON(Windows, start_time, length, all)

WindowSums::WindowSums(std::string name, Range heights, Index width)
    : name_(std::move(name)),
      heights_(heights),
      width_(width),
      sums_(heights.size() * kMostWindows * width) {}

View WindowSums::view(Index windows) {
  return {sums_.data(), {heights_, {0, windows}, {0, width_}}, kMostWindows * width_, width_};
}

void WindowSums::add(Index j, Index window, double weight, std::span<const double> values) {
  double* sums = view(kMostWindows).line(j, window);
  for (Index i = 0; i < width_; ++i) sums[i] += weight * values[i];
}

void WindowSums::join_pairs() {
  const View sums = view(kMostWindows);
  for (Index j = heights_.begin; j < heights_.end; ++j)
    for (Index window = 1; window < kMostWindows; ++window)
      for (Index i = 0; i < width_; ++i)
        sums(j, window / 2, i) += std::exchange(sums(j, window, i), 0);
}

void WindowSums::restore(ArraySource& arrays, Index windows) { arrays.read(name_, view(windows)); }

}  // namespace millrace::inline analysis
