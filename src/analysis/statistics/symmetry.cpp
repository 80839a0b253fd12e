#include "analysis/statistics/symmetry.hpp"

#include <algorithm>
#include <cmath>

#include "case/terms/traits.hpp"

namespace millrace::inline analysis {
namespace {

constexpr double kRounding = 1e-9;

bool has_like_walls(const ScalarSettings& scalar) {
  return scalar.values[0] == scalar.values[1] && scalar.fluxes[0] == scalar.fluxes[1];
}

// A scalar that nothing feeds is only what is left of its start.
double sign_of_start(const ScalarSettings& scalar, const Case& settings) {
  if (settings.initial.is_stored() || !has_like_walls(scalar)) return 0;
  if (!scalar.initial) return 1;
  const Polyline start = scalar.initial->within(-1, 1);
  const double middle = start.at(0), tolerance = kRounding * (start.greatest() - start.least());
  const auto has_sign = [&](double sign) {
    return std::ranges::all_of(start.points(), [&](Polyline::Point point) {
      return std::abs(start.at(-point[0]) - middle - sign * (point[1] - middle)) <= tolerance;
    });
  };
  if (has_sign(1)) return 1;
  const bool walls_keep_it =
      !scalar.has_unsteady_walls() &&
      std::abs(scalar.values[0].value_or(middle).at(0) - middle) <= tolerance;
  return walls_keep_it && has_sign(-1) ? -1 : 0;
}

double sign_of(const ScalarSettings& scalar, const Case& settings, double first, double last) {
  const ScalarSettings now = scalar.within(first, last);
  const double from_below = now.fluxes[0].at(first), from_above = now.fluxes[1].at(first);
  if (has_like_walls(now))
    return now.source != 0 || from_below != 0 || now.has_unsteady_walls()
               ? 1
               : sign_of_start(scalar, settings);
  const bool opposed = now.values[0].has_value() == now.values[1].has_value() &&
                       from_below == -from_above && now.source == 0;
  return opposed && !now.has_unsteady_walls() ? -1 : 0;
}

}  // namespace

Symmetry symmetry_of(const Case& settings, double first_time, double last_time) {
  const std::vector<double>& faces = settings.grid.y_faces;
  const terms::Traits traits = terms::traits_of(settings);
  Symmetry symmetry{.folds = std::equal(faces.begin(), faces.end(), faces.rbegin(),
                                        [](double lower, double upper) {
                                          return std::abs(lower + upper) < kRounding;
                                        }) &&
                             traits.mirrors};
  for (std::size_t n = 0; const ScalarSettings& scalar : settings.scalars) {
    symmetry.of_scalar.at(n) = sign_of(scalar, settings, first_time, last_time);
    if (traits.odd_scalars.at(n) && symmetry.of_scalar.at(n) >= 0) symmetry.folds = false;
    ++n;
  }
  return symmetry;
}

}  // namespace millrace::inline analysis
