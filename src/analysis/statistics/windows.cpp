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
}

Windows Windows::for_case(const Case& settings) {
  // Start short, since the length only ever grows: the time to flow an eighth of a half-height.
  const double speed = usual_speed(settings);
  Windows windows{settings.statistics.start_time.value_or(0),
                  settings.statistics.window.value_or(0.125 / (speed > 0 ? speed : 1))};
  return windows;
}

void Windows::reserve() {
  all.reserve(kMostWindows);
  for (std::vector<double>& slots : weights) slots.reserve(kMostWindows);
}

void Windows::join_pairs() {
  for (Index window = 1; window < count(); ++window) {
    if (window % 2 == 0) all[window / 2] = {};
    all[window / 2].join(all[window]);
  }
  all.resize(ceil_div(count(), 2));
  for (std::vector<double>& slots : weights) {
    for (std::size_t slot = 1; slot < slots.size(); ++slot)
      slots[slot / 2] += std::exchange(slots[slot], 0);
    slots.resize(ceil_div(std::ssize(slots), 2));
  }
  length *= 2;
}

void Windows::add(const Case& settings, double time, double weight, bool with_costly) {
  all.resize(static_cast<Index>((time - start_time) / length) + 1);
  all.back().join({time, time, 1, weight, with_costly ? 1 : 0});
  for (const StatisticKind& kind : kStatisticKinds) {
    if (kind.width(settings) == 0) continue;
    std::vector<double>& slots = weights(kind.statistic());
    slots.resize(ceil_div(count(), windows_in_slot(kind)));
    if (with_costly || !kind.costly) slots.back() += weight;
  }
}

Window Windows::total(Range windows) const {
  Window sum;
  for (Index window = windows.begin; window < std::min(windows.end, count()); ++window)
    sum.join(all[window]);
  return sum;
}

MILLRACE_JSON(Window, first_time, last_time, samples, weight, budget_samples)

void to_json(Json& json, const Windows& value) {
  json = {{"start_time", value.start_time}, {"length", value.length}, {"all", value.all}};
  for (const StatisticKind& kind : kStatisticKinds)
    json["weights"][kind.name] = value.weights(kind.statistic());
}

void from_json(const Json& json, Windows& value) {
  value = {json.at("start_time"), json.at("length"), json.at("all")};
  for (const StatisticKind& kind : kStatisticKinds)
    read_member(json.at("weights"), kind.name, value.weights(kind.statistic()));
}

WindowSums::WindowSums(const StatisticKind& kind, StatisticArray array, const Case& settings)
    : kind_(&kind),
      array_(std::move(array)),
      width_(kind.width(settings)),
      sums_(heights().size() * most_slots(kind) * width_) {}

View WindowSums::view(Index slots) {
  return {sums_.data(), {heights(), {0, slots}, {0, width_}}, most_slots(*kind_) * width_, width_};
}

void WindowSums::add(Index j, const Windows& windows, double weight,
                     std::span<const double> values) {
  double* sums = view(most_slots(*kind_)).line(j, slots_in(windows) - 1);
  for (Index i = 0; i < width_; ++i) sums[i] += weight * values[i];
}

void WindowSums::join_pairs() {
  const View sums = view(most_slots(*kind_));
  for (Index j = heights().begin; j < heights().end; ++j)
    for (Index slot = 1; slot < sums.box.z.end; ++slot)
      for (Index i = 0; i < width_; ++i) sums(j, slot / 2, i) += std::exchange(sums(j, slot, i), 0);
}

void WindowSums::restore(ArraySource& arrays, const Windows& windows) {
  if (slots_in(windows) > 0) arrays.read(array_.name, view(slots_in(windows)));
}

}  // namespace millrace::inline analysis
