#include "analysis/statistics/repetition.hpp"

#include <cmath>

#include "case/drives.hpp"

namespace millrace::inline analysis {
namespace {

constexpr Index kTermsOfTrend = 3, kLeastFreedom = 5;
// Turbulence leaves 4% of its vv in a small box of 6 by 3. That falls as the root of the
// eddies in a mean, and the limit stays under a fifth of it.
double most_unrepeated(double area, double turnovers) {
  constexpr double kMost = 1e-3, kInSmallBox = 0.04 / 5, kSmallArea = 18, kTurnoversOfEddy = 0.5;
  const double small_boxes = area / kSmallArea * std::max(turnovers / kTurnoversOfEddy, 1.0);
  return std::min(kMost, kInSmallBox / std::sqrt(small_boxes));
}

// Under both a pulsation and oscillating walls, only one is the cycle. These are the periods of the
// other and its harmonics, and of its strongest beats with the cycle.
std::vector<double> other_periods(const Case& settings) {
  const auto& wave = settings.walls.oscillation;
  const auto& pulsation = drives_of(settings).pulsation;
  if (!wave || !pulsation || wave->period == pulsation->period) return {};
  const double own = 1 / *period_of_cycle(settings);
  const double other = 1 / (walls_swing(settings) ? pulsation->period : wave->period);
  std::vector<double> periods;
  for (const double rate : {other, 2 * other, 3 * other, 4 * other, own + other, own - other,
                            2 * own + other, 2 * own - other})
    if (rate != 0) periods.push_back(1 / std::abs(rate));
  return periods;
}

// The rms of what is left once the harmonics, the `others` and a slow trend are fitted, over the
// mean. It is 1 if the windows cannot tell.
double unrepeated_share(std::span<const Window> windows, std::span<const double> means,
                        std::span<const double> others) {
  constexpr double kRounding = 1e-20;
  const Index orders = std::min(
      kHarmonics, (std::ssize(windows) - kTermsOfTrend - kLeastFreedom) / 2 - std::ssize(others));
  const auto lacks_harmonics = [](const Window& own) { return own.harmonics_weight != own.weight; };
  if (orders < 1 || std::ranges::any_of(windows, lacks_harmonics)) return 1;

  using Values = std::vector<double>;
  const auto inner = [&](const Values& a, const Values& b) {
    double sum = 0, weight = 0;
    for (std::size_t n = 0; n < a.size(); ++n) {
      sum += windows[n].weight * a[n] * b[n];
      weight += windows[n].weight;
    }
    return sum / weight;
  };
  std::vector<Values> terms;  // they are orthogonal
  const auto rest_of = [&](Values values) {
    for (const Values& term : terms) {
      const double share = inner(values, term) / inner(term, term);
      for (std::size_t n = 0; n < values.size(); ++n) values[n] -= share * term[n];
    }
    return values;
  };
  const auto add_term = [&](const auto& value_in) {
    Values term(windows.size());
    std::ranges::transform(windows, term.begin(), value_in);
    term = rest_of(std::move(term));
    if (inner(term, term) > kRounding) terms.push_back(std::move(term));
  };
  const auto age = [&](const Window& own) {
    const double end = windows.back().last_time;
    return (end - middle_time(own)) / (end - windows.front().first_time);
  };
  add_term([](const Window&) { return 1.0; });
  add_term(age);
  add_term([&](const Window& own) { return age(own) * age(own); });
  for (Index order = 0; order < orders; ++order)
    for (const std::size_t part : {0, 1})
      add_term([&](const Window& own) { return own.harmonics.at(order).at(part) / own.weight; });
  for (const double period : others)
    for (const std::size_t part : {0, 1})
      add_term([&](const Window& own) { return own.even_phase(period).at(part); });

  const Values all(means.begin(), means.end()), rest = rest_of(all);
  const double freedom = 1 - static_cast<double>(terms.size()) / static_cast<double>(all.size());
  return std::sqrt(inner(rest, rest) / freedom) / inner(all, terms.front());
}

}  // namespace

// More windows allow more harmonics, but may hold the tail of a transient.
bool repeats_with_cycle(const Case& settings, std::span<const Window> windows,
                        std::span<const double> means, double area, double turnovers) {
  const auto repeats = [&](Index orders, std::span<const double> others) {
    const auto count = std::min<Index>(
        std::ssize(windows), 2 * (orders + std::ssize(others)) + kTermsOfTrend + kLeastFreedom);
    return unrepeated_share(windows.last(count), means.last(count), others) <
           most_unrepeated(area, turnovers);
  };
  const std::vector<double> others = other_periods(settings);
  return std::ranges::any_of(std::array{kHarmonics, kHarmonics / 2}, [&](Index orders) {
    return repeats(orders, {}) || (!others.empty() && repeats(orders, others));
  });
}

}  // namespace millrace::inline analysis
