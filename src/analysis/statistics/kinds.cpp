#include "analysis/statistics/kinds.hpp"

#include "analysis/statistics/spectra.hpp"
#include "analysis/statistics/walls.hpp"

namespace millrace::inline analysis {
namespace {

using enum StatisticKind::Heights;

template <Index kWidth>
Index fixed(const Grid& /*grid*/) {
  return kWidth;
}
template <Index kSpectra>
Index in_x_and_z(const Grid& grid) {
  return SpectrumShape(grid).size(kSpectra);
}
Index in_bands(const Grid& grid) {
  return kVariableCount * std::ssize(bands_of(grid.nx)) * std::ssize(bands_of(grid.nz));
}

static_assert(kValuesIn<MomentSample> == 17 && kValuesIn<BudgetSample> == 57,
              "saves hold these rows, so put new sums in a new statistic");

}  // namespace

// clang-format off
const std::array<StatisticKind, kStatisticCount> kStatisticKinds{{
  //                           name               heights costly bulky  width
  {Statistic::moments,         "moments",         all,    false, false, fixed<kValuesIn<MomentSample>>},
  {Statistic::budgets,         "budgets",         all,    true,  false, fixed<kValuesIn<BudgetSample>>},
  {Statistic::quadrants,       "quadrants",       all,    true,  false, fixed<kValuesIn<QuadrantSums<>>>},
  {Statistic::spectra,         "spectra",         chosen, false, false, in_x_and_z<kVariableCount>},
  {Statistic::spectrograms,    "spectrograms",    all,    true,  true,  in_x_and_z<kSpectrogramSpectra>},
  {Statistic::plane_spectra,   "plane_spectra",   chosen, true,  true,  in_bands},
  {Statistic::velocity_pdfs,   "velocity_pdfs",   chosen, true,  true,  fixed<3 * kPdfBins>},
  {Statistic::wall_shear_pdfs, "wall_shear_pdfs", walls,  true,  true,  fixed<2 * kPdfBins>},
}};
// clang-format on

std::vector<StatisticArray> arrays_of(const StatisticKind& kind, const Case& settings) {
  const std::string name = fmt::format("statistics_{}", kind.name);
  if (kind.heights == all) return {{name, {0, settings.grid.ny()}}};
  std::vector<StatisticArray> arrays;
  const auto add = [&](Index j) { arrays.push_back({fmt::format("{}_{}", name, j), {j, j + 1}}); };
  if (kind.heights == chosen)
    for (const Index j : spectra_planes(settings)) add(j);
  else
    for (const FrictionWall& wall : friction_walls(settings)) add(wall.cell);
  return arrays;
}

}  // namespace millrace::inline analysis
