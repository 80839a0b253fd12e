#include "analysis/statistics/plumes.hpp"

#include <algorithm>
#include <set>

#include "case/scales.hpp"

namespace millrace::inline analysis {
namespace {

// The speed of the convection that walls drive while they change steadily. A rise that all the
// given walls share acts as a sink of its rate.
double convection_of_ramp(Case settings, double first, double last) {
  constexpr double kInstant = 1e-6;
  first = std::min(first, last - kInstant * (1 + last));
  for (ScalarSettings& scalar : settings.scalars) {
    std::vector<double> rates;
    for (const std::optional<Polyline>& wall : scalar.values)
      if (wall) rates.push_back((wall->at(last) - wall->at(first)) / (last - first));
    if (rates.empty()) continue;
    scalar.source -= std::clamp(0.0, std::ranges::min(rates), std::ranges::max(rates));
  }
  const double middle = (first + last) / 2;
  return driven_convection(settings, middle, middle);
}

}  // namespace

double convection_in(const Case& settings, double first, double last) {
  std::set<double> ends;
  for (const ScalarSettings& scalar : settings.scalars)
    for (const std::size_t side : {0, 1}) {
      const Polyline wall = scalar.values.at(side).value_or(scalar.fluxes.at(side));
      for (const auto [time, value] : wall.points())
        if (wall.varies() && time > first && time < last) ends.insert(time);
    }
  if (ends.empty()) return convection_of_ramp(settings, first, last);
  ends.insert(last);
  double sum = 0, from = first;
  for (const double to : ends) {
    sum += (to - from) * convection_of_ramp(settings, from, to);
    from = to;
  }
  return sum / (last - first);
}

}  // namespace millrace::inline analysis
