#include "analysis/statistics/repetition.hpp"

#include <cmath>

#include "case/drives.hpp"
#include "case/scales.hpp"

namespace millrace::inline analysis {
namespace {

constexpr Index kTermsOfTrend = 3, kLeastFreedom = 5;
// Turbulence leaves 4% of its vv in a small box of 6 by 3. That falls as the root of the
// eddies in a mean.
double left_by_eddies(double area, double turnovers) {
  constexpr double kInSmallBox = 0.04, kSmallArea = 18, kTurnoversOfEddy = 0.5;
  const double small_boxes = area / kSmallArea * std::max(turnovers / kTurnoversOfEddy, 1.0);
  return kInSmallBox / std::sqrt(small_boxes);
}

// How many harmonics of each forcing period a fit has, and how many beats between the two.
struct Orders {
  Index first, second = 0, beats = 0;
  Index windows() const { return 2 * (first + second + beats) + kTermsOfTrend + kLeastFreedom; }
};

Index harmonics_for(Index windows) {
  return std::max<Index>((windows - Orders{0}.windows()) / 2, 1);
}

// More windows allow more harmonics, but may hold the tail of a transient.
std::vector<Orders> fits_to_try(const Case& settings, Index windows, Index most_harmonics) {
  constexpr Index kStep = kHarmonics / 2;
  if (forcing_periods(settings)[0] == 0) return {{0}};
  const Index most = std::min(harmonics_for(windows), most_harmonics);
  std::vector<Orders> fits{{most}};
  for (Index first = kStep; first < most; first += kStep) fits.push_back({first});
  if (forcing_periods(settings)[1] == 0) return fits;
  for (const Index first : {2, 4, 8})
    for (const Index second : {2, 4, 8})
      for (const Index beats : {0, 4, 10}) fits.push_back({first, second, beats});
  return fits;
}

// In pairs of a sum and a difference, from the strongest on. The walls' second harmonic leads,
// since a flow along x hardly tells one half of their swing from the other.
double period_of_beat(const Case& settings, Index number) {
  constexpr std::array<std::array<double, 2>, 5> kOrders{{{2, 1}, {1, 1}, {2, 2}, {4, 1}, {2, 3}}};
  const auto [of_walls, of_pulsation] = kOrders.at(number / 2);
  return 1 / std::abs(of_walls / settings.walls.oscillation.value().period +
                      (number % 2 == 0 ? 1 : -1) * of_pulsation /
                          drives_of(settings).pulsation.value().period);
}

// Of the first forcing period, counted from 0. A window has sums only of the lowest.
InPlane mean_harmonic(const Case& settings, const Window& window, Index number) {
  if (number >= kHarmonics)
    return window.even_phase(forcing_periods(settings)[0] / static_cast<double>(number + 1));
  const auto [cosine, sine] = window.harmonics.at(number);
  return {cosine / window.weight, sine / window.weight};
}

// The rms of what is left once those and a slow trend are fitted, over the mean. It is 1 if the
// windows cannot tell.
double unrepeated_share(const Case& settings, std::span<const Window> windows,
                        std::span<const double> means, Orders orders) {
  constexpr double kRounding = 1e-20;
  const auto lacks_harmonics = [](const Window& own) { return own.harmonics_weight != own.weight; };
  if (orders.first > 0 && std::ranges::any_of(windows, lacks_harmonics)) return 1;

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
  for (const std::size_t part : {0, 1}) {
    for (Index n = 0; n < orders.first; ++n)
      add_term([&](const Window& own) { return mean_harmonic(settings, own, n).at(part); });
    for (Index n = 0; n < orders.second; ++n)
      add_term([&](const Window& own) { return own.other_harmonics.at(n).at(part) / own.weight; });
    for (Index n = 0; n < orders.beats; ++n)
      add_term(
          [&](const Window& own) { return own.even_phase(period_of_beat(settings, n)).at(part); });
  }

  const Values all(means.begin(), means.end()), rest = rest_of(all);
  const double freedom = 1 - static_cast<double>(terms.size()) / static_cast<double>(all.size());
  return std::sqrt(inner(rest, rest) / freedom) / inner(all, terms.front());
}

enum class Part { early, late };

// By the best fit to the windows at that end. It is infinite if they suffice for none.
double least_unrepeated(const Case& settings, std::span<const Window> windows,
                        std::span<const double> means, Part part, Index most_harmonics) {
  // An instability that has only just appeared shows in the last few.
  constexpr Index kWindowsOfOnset = 3;
  const Index size = std::ssize(windows) - (part == Part::early ? kWindowsOfOnset : 0);
  double least = INFINITY;
  for (const Orders orders : fits_to_try(settings, size, most_harmonics)) {
    const Index count = std::max(orders.windows(), orders.first == 0 ? size / 2 : 0);
    if (count > size) continue;
    const Index first = part == Part::early ? 0 : size - count;
    least = std::min(least, unrepeated_share(settings, windows.subspan(first, count),
                                             means.subspan(first, count), orders));
  }
  return least;
}

}  // namespace

Index windows_to_tell_repetition(const Case& settings) {
  const auto [first, second] = forcing_periods(settings);
  return first == 0 ? 0 : Orders{kHarmonics, second == 0 ? 0 : 2}.windows();
}

bool repeats_with_cycle(const Case& settings, std::span<const Window> windows,
                        std::span<const double> means, double area, double turnovers) {
  constexpr double kMost = 1e-3, kPartOfEddies = 0.2;
  return windows_to_tell_repetition(settings) > 0 &&
         least_unrepeated(settings, windows, means, Part::late, kHarmonics) <
             std::min(kMost, kPartOfEddies * left_by_eddies(area, turnovers));
}

// A strong forcing has more harmonics and beats than any fit, and those leave a small part of its
// swing. Longer windows lose that faster than they lose the scatter of eddies. A slower flow has
// fewer and larger eddies, which leave more.
bool may_repeat_with_cycle(const Case& settings, std::span<const Window> windows,
                           std::span<const double> means, double area, double turnovers) {
  constexpr double kPartOfSwing = 0.2, kPartOfEddies = 0.1, kReynoldsOfSmallBox = 3000;
  const double slowness =
      std::max(1.0, kReynoldsOfSmallBox * settings.flow.viscosity / usual_speed(settings));
  // A fit with fewer harmonics than this leaves more of a forcing.
  constexpr double kEnoughHarmonics = 12;
  const double lack =
      forcing_periods(settings)[0] == 0
          ? 1
          : std::max(1.0,
                     kEnoughHarmonics / static_cast<double>(harmonics_for(std::ssize(windows))));
  const auto left_in = [&](Part part) {
    return least_unrepeated(settings, windows, means, part, kMostWindows);
  };
  return std::min(left_in(Part::early), left_in(Part::late)) <
         std::min(kPartOfSwing * unrepeated_share(settings, windows, means, {0}),
                  kPartOfEddies * slowness * lack * lack * left_by_eddies(area, turnovers));
}

}  // namespace millrace::inline analysis
