// journal/pulsating-verdicts.md has the measurements behind this.
#include "analysis/statistics/pulse.hpp"

namespace millrace::inline analysis {
namespace {

// With fewer, the fit could not tell the pulsation from a drift, or from noise.
constexpr double kFewestPeriods = 4;
constexpr Index kFewestWindows = 16;

// A series' least-squares slopes along the two parts of the phase are the sums of its values times
// these. The mean phase's square is added to the variances, so the fit is never followed far beyond
// the phases that it has seen.
std::vector<InPlane> factors_of_slopes(const Windows& windows, std::span<const Index> places,
                                       const Window& total) {
  constexpr double kRounding = 1e-12;
  const Phasor middle = total.mean_phase().value_or(0);
  double cosines = std::norm(middle) + kRounding, sines = cosines, mixed = 0;
  std::vector<InPlane> factors;
  for (const Index place : places) {
    const Window& window = windows.all[place];
    const Phasor off = window.mean_phase().value_or(0) - middle;
    const double share = window.weight / total.weight;
    cosines += share * off.real() * off.real();
    sines += share * off.imag() * off.imag();
    mixed += share * off.real() * off.imag();
    factors.push_back({share * off.real(), share * off.imag()});
  }
  const double determinant = cosines * sines - mixed * mixed;
  for (InPlane& own : factors)
    own = {dot({sines, -mixed}, own) / determinant, dot({-mixed, cosines}, own) / determinant};
  return factors;
}

}  // namespace

std::vector<WindowTotals> without_pulse(std::vector<WindowTotals> totals, const Case& settings,
                                        const Windows& windows, std::span<const Index> places,
                                        Range kept) {
  const auto& pulsation = drives_of(settings).pulsation;
  if (!pulsation || period_of_cycle(settings) != pulsation->period) return totals;
  const auto fitted = places.subspan(kept.begin, kept.size());
  const Window total = windows.total({fitted.front(), fitted.back() + 1});
  if (kept.size() < kFewestWindows ||
      total.last_time - total.first_time < kFewestPeriods * pulsation->period)
    return totals;

  const std::vector<InPlane> factors = factors_of_slopes(windows, fitted, total);
  const auto level = [&](const auto& value_in) {
    InPlane slopes{};
    for (Index n = 0; n < kept.size(); ++n)
      for (const std::size_t part : {0, 1})
        slopes.at(part) += factors[n].at(part) * value_in(totals[kept.begin + n]);
    for (std::size_t n = 0; n < totals.size(); ++n) {
      const Phasor phase = windows.all[places[n]].mean_phase().value_or(0);
      value_in(totals[n]) -= dot(slopes, {phase.real(), phase.imag()});
    }
  };
  for (const std::size_t axis : {0, 1}) {
    level([&](WindowTotals& own) -> double& { return own.flow.at(axis); });
    for (const std::size_t side : {0, 1})
      level([&](WindowTotals& own) -> double& { return own.stress.at(side).at(axis); });
  }
  return totals;
}

}  // namespace millrace::inline analysis
