#include "analysis/statistics/local_shape.hpp"

#include <fmt/format.h>

#include "case/ambient.hpp"
#include "case/drives.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"
#include "grid/kept_heights.hpp"

namespace millrace::inline analysis {
namespace {

// Over half of them are in use. So the second, for a whole volume, is the fewest that gives errors.
constexpr Index kSlots = 16;
constexpr Index kSlotsOfVolume = 8;

// Manifest::part_for reads the axes from the name's end.
std::string array_name(const AverageSettings& wanted, Index number) {
  const std::string axes = std::string(wanted.keeps_x ? "x" : "") + (wanted.keeps_z ? "z" : "");
  return axes.empty() ? fmt::format("statistics_average_{}", number + 1)
                      : fmt::format("average_{}_{}", number + 1, axes);
}

// Each term of a fit also takes one eddy's share of the turbulence, so tones need records that
// gather many eddies.
bool affords_tones(const AverageSettings& wanted) {
  constexpr Index kMostPhases = 32;
  return !wanted.keeps_z && wanted.phases <= kMostPhases;
}

// A level that may follow the phases is a part of their means.
std::array<bool, kMostScalars> levels_to_sum(const Case& settings, const AverageSettings& wanted) {
  const auto varies = [](const terms::MappedForce& force) { return force.factor.varies(); };
  const auto flows = [](const Polyline& flux) { return flux.varies() || flux.at(0) != 0; };
  std::array<bool, kMostScalars> chosen{};
  for (std::size_t n = 0; const ScalarSettings& scalar : settings.scalars) {
    const bool is_fed = scalar.source != 0 || std::ranges::any_of(scalar.fluxes, flows) ||
                        terms::mapped_sources(settings, scalar).greatest > 0;
    const bool may_follow_phases =
        wanted.phases > 1 &&
        (scalar.has_unsteady_walls() || std::ranges::any_of(terms::Forces::of(settings), varies));
    chosen.at(n++) = is_fed && !scalar.values[0] && !scalar.values[1] &&
                     !value_drawn_to(settings, scalar) && !may_follow_phases;
  }
  return chosen;
}

}  // namespace

LocalShape::LocalShape(const Case& settings, Index number, bool is_recent)
    : wanted(local_averages_of(settings).at(number)),
      array(array_name(wanted, number)),
      ny(settings.grid.ny()),
      places{wanted.heights,
             {0, wanted.keeps_z ? settings.grid.nz : 1},
             {0, wanted.keeps_x ? settings.grid.nx : 1}},
      signals(kSignalsOfFlow + std::ssize(settings.scalars)),
      products(std::ssize(kProductsOfFlow) + kProductsOfScalar * std::ssize(settings.scalars)),
      powers(wanted.phases > 1 ? kTermsOfParabola : 1),
      tones(is_recent && mixes_phases(settings) && affords_tones(wanted) ? kTonesOfPulsation : 1),
      has_level(is_recent && !is_ambient_given(settings)
                    ? levels_to_sum(ambient_of(settings), wanted)
                    : std::array<bool, kMostScalars>{}),
      slots(wanted.keeps_x && wanted.keeps_z ? kSlotsOfVolume : kSlots) {}

bool LocalShape::mixes_phases(const Case& settings) const {
  return drives_of(settings).pulsation && wanted.wavenumber != 0 && !wanted.keeps_x;
}

std::array<Index, 2> LocalShape::factors_of(Index product) {
  const Index of_scalars = product - std::ssize(kProductsOfFlow);
  if (of_scalars < 0) return kProductsOfFlow.at(product);
  const Index scalar = kSignalsOfFlow + of_scalars / kProductsOfScalar;
  const Index other = of_scalars % kProductsOfScalar;
  return {other <= kOfW ? other : scalar, scalar};
}

// The heights are shared out along each axis that is not kept.
Box LocalShape::places_of(const Layout& layout, Rank rank) const {
  const Index x_place = layout.x_place(rank), z_place = layout.z_place(rank);
  Box own = places;
  if (wanted.keeps_x) own.x = layout.x_range(x_place);
  if (wanted.keeps_z) own.z = layout.z_range(z_place);
  if (wanted.keeps_x && !wanted.keeps_z) own.y = own.y.part(z_place, layout.in_z());
  if (!wanted.keeps_x && wanted.keeps_z) own.y = own.y.part(x_place, layout.in_x());
  if (!wanted.keeps_x && !wanted.keeps_z) own.y = own.y.intersect(kept_heights(layout, rank, ny));
  return own;
}

double LocalShape::most_values_of_rank(const Layout& layout) const {
  const Index sharing = (wanted.keeps_x ? 1 : layout.in_x()) * (wanted.keeps_z ? 1 : layout.in_z());
  return static_cast<double>(width) * std::min(ceil_div(ny, sharing), places.y.size()) *
         ceil_div(places.z.size(), layout.in_z()) * ceil_div(places.x.size(), layout.in_x());
}

}  // namespace millrace::inline analysis
