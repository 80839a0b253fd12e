#include "analysis/statistics/course.hpp"

#include <fmt/format.h>

#include <cmath>

#include "case/scales.hpp"
#include "case/terms/forces.hpp"

namespace millrace::inline analysis {
namespace {

// A scalar's mean wanders slowly even in a steady flow. It is measured against this many times its
// profile's rms, so that a change too small to show in a Nusselt number does not count.
constexpr double kLevelOverSpread = 100;
constexpr double kRoundingOfScalar = 1e-10;

// What the walls pass on for each unit of difference between them and the fluid.
double buoyancy_transfer(const WindowTotals& totals, const Case& settings) {
  double flux = 0, difference = 0;
  for (std::size_t n = 0; n < settings.scalars.size(); ++n)
    for (const std::size_t side : {0, 1}) {
      const WindowTotals::Scalar& total = totals.scalars.at(n);
      const double buoyancy = settings.scalars[n].buoyancy;
      flux += std::abs(buoyancy * total.wall_flux.at(side));
      difference +=
          std::abs(buoyancy * (total.wall_value.at(side) - total.sum / height_of(settings.grid)));
    }
  return difference > 0 ? flux / difference : 0;
}

}  // namespace

std::vector<WindowTotals> levelled(std::vector<WindowTotals> totals,
                                   std::span<const Window> windows, const PulseFit& pulse,
                                   const Case& settings) {
  if (!pulse.is_fitted()) return totals;
  const auto level = [&](const auto& value_in) {
    std::vector<double> means(totals.size());
    std::ranges::transform(totals, means.begin(), value_in);
    const InPlane slopes = pulse.slopes(std::span(means).last(pulse.pieces().size()));
    for (std::size_t n = 0; n < totals.size(); ++n)
      value_in(totals[n]) -= dot(slopes, windows[n].mean_pulse(settings));
  };
  for (const std::size_t axis : {0, 1}) {
    level([&](WindowTotals& own) -> double& { return own.flow.at(axis); });
    for (const std::size_t side : {0, 1})
      level([&](WindowTotals& own) -> double& { return own.stress.at(side).at(axis); });
  }
  return totals;
}

Course::Course(const Case& settings, bool is_sheared, std::vector<double> weights,
               std::vector<WindowTotals> windows)
    : weights_(std::move(weights)), totals_(std::move(windows)) {
  const double height = height_of(settings.grid);
  turbulent_energy = series_of(&WindowTotals::turbulent_energy);
  vv = series_of([&](const WindowTotals& totals) { return totals.vv / height; });
  transfer =
      series_of([&](const WindowTotals& totals) { return buoyancy_transfer(totals, settings); });

  // Without shear the mean flow is only noise. With it, buoyancy can settle long after friction.
  if (is_sheared) {
    const auto add_bulk = [&](const char* name, std::size_t axis) {
      free_bulks.push_back(
          {name,
           series_of([&](const WindowTotals& totals) { return totals.flow.at(axis) / height; }),
           std::max(norm(through_flow(settings)), std::abs(stirring_speed(settings)))});
    };
    if (!settings.flow.bulk_velocity) add_bulk("the bulk velocity", 0);
    if (has_skewed_stress(settings)) add_bulk("the bulk velocity along z", 1);
    steady = free_bulks;
    steady.push_back({"the mean flow's energy", series_of(&WindowTotals::mean_energy)});
  }
  steady.push_back({"the walls' transfer of buoyancy", transfer});
  for (std::size_t n = 0; n < settings.scalars.size(); ++n) watch_scalar(settings, n);
}

// Its spread is about the volume's mean, which rises for ever in a sealed channel with a source.
// A wall's value or a decay ties that mean to it, and the mean is then the last thing to settle.
void Course::watch_scalar(const Case& settings, std::size_t n) {
  const ScalarSettings& scalar = settings.scalars[n];
  const double height = height_of(settings.grid);
  const Series spread = series_of([&](const WindowTotals& totals) {
    const WindowTotals::Scalar& total = totals.scalars.at(n);
    return total.squares - total.sum * total.sum / height;
  });
  steady.push_back({fmt::format("the spread of {}'s profile", scalar.name), spread});
  const bool below = scalar.values[0].has_value(), above = scalar.values[1].has_value();
  const std::optional<double> drawn_to = value_drawn_to(settings, scalar);
  if (!below && !above && !drawn_to) return;
  const Series level = series_of([&](const WindowTotals& totals) {
    const WindowTotals::Scalar& total = totals.scalars.at(n);
    const double of_walls = (total.wall_value[below ? 0 : 1] + total.wall_value[above ? 1 : 0]) / 2;
    return total.sum / height -
           (below || above ? of_walls : drawn_to.value_or(0) - origin_of(scalar));
  });
  const double source = std::abs(scalar.source) + terms::mapped_sources(settings, scalar).mean_size;
  const Series throughput = series_of([&](const WindowTotals& totals) {
    const auto [bottom, top] = totals.scalars.at(n).wall_flux;
    return (std::abs(bottom) + std::abs(top) + source * height) / 2;
  });
  const double rms = std::sqrt(std::max(spread.values.back(), 0.0) / height);
  const double rounding =
      kRoundingOfScalar * std::max(std::abs(origin_of(scalar)), scalar_spread(settings, scalar));
  const Watched mean{fmt::format("the mean of {}", scalar.name), level,
                     std::max(kLevelOverSpread * rms, rounding / kSteady)};
  steady.push_back(mean);
  stores.push_back({mean, throughput, rounding});
}

}  // namespace millrace::inline analysis
