// journal/pulsating-verdicts.md has the measurements behind this.
#include "analysis/statistics/pulse.hpp"

namespace millrace::inline analysis {
namespace {

// With fewer, the fit could not tell the pulsation from a drift, or from noise.
constexpr double kFewestPeriods = 4;
constexpr Index kFewestWindows = 16;

}  // namespace

// The mean phase's square is added to the variances, so the fit is never followed far beyond the
// phases that it has seen.
PulseFit::PulseFit(const Case& settings, const Windows& windows, std::span<const Index> fitted)
    : windows_(windows), fitted_(fitted.begin(), fitted.end()) {
  const auto& pulsation = drives_of(settings).pulsation;
  if (!pulsation || period_of_cycle(settings) != pulsation->period ||
      std::ssize(fitted) < kFewestWindows)
    return;
  const Window total = windows.total({fitted.front(), fitted.back() + 1});
  if (total.last_time - total.first_time < kFewestPeriods * pulsation->period) return;

  constexpr double kRounding = 1e-12;
  const Phasor middle = total.mean_phase().value_or(0);
  double cosines = std::norm(middle) + kRounding, sines = cosines, mixed = 0;
  for (const Index place : fitted) {
    const auto [cosine, sine] = less(phase_of(place), {middle.real(), middle.imag()});
    const double share = windows.all[place].weight / total.weight;
    cosines += share * cosine * cosine;
    sines += share * sine * sine;
    mixed += share * cosine * sine;
    factors_.push_back({share * cosine, share * sine});
  }
  const double determinant = cosines * sines - mixed * mixed;
  for (InPlane& own : factors_)
    own = {dot({sines, -mixed}, own) / determinant, dot({-mixed, cosines}, own) / determinant};
}

InPlane PulseFit::phase_of(Index place) const {
  const Phasor phase = windows_.all[place].mean_phase().value_or(0);
  return {phase.real(), phase.imag()};
}

std::vector<WindowTotals> PulseFit::levelled(std::vector<WindowTotals> totals,
                                             std::span<const Index> places) const {
  if (factors_.empty()) return totals;
  const std::span<WindowTotals> kept = std::span(totals).last(fitted_.size());
  const auto level = [&](const auto& value_in) {
    InPlane slopes{};
    for (std::size_t n = 0; n < kept.size(); ++n)
      for (const std::size_t part : {0, 1})
        slopes.at(part) += factors_[n].at(part) * value_in(kept[n]);
    for (std::size_t n = 0; n < totals.size(); ++n)
      value_in(totals[n]) -= dot(slopes, phase_of(places[n]));
  };
  for (const std::size_t axis : {0, 1}) {
    level([&](WindowTotals& own) -> double& { return own.flow.at(axis); });
    for (const std::size_t side : {0, 1})
      level([&](WindowTotals& own) -> double& { return own.stress.at(side).at(axis); });
  }
  return totals;
}

std::vector<double> PulseFit::gains(Range left_out) const {
  std::vector<double> gains;
  Window taken;
  for (const Index place : fitted_) {
    gains.push_back(left_out.contains(std::ssize(gains)) ? 0 : 1);
    if (gains.back() != 0) taken.join(windows_.all[place]);
  }
  for (std::size_t n = 0; n < factors_.size(); ++n)
    gains[n] -= dot(taken.phase, factors_[n]) / windows_.all[fitted_[n]].weight;
  return gains;
}

}  // namespace millrace::inline analysis
