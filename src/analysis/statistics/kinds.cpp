#include "analysis/statistics/kinds.hpp"

#include "analysis/statistics/spectra.hpp"
#include "analysis/statistics/walls.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"

namespace millrace::inline analysis {
namespace {

using enum StatisticKind::Heights;

template <Index kWidth>
Index fixed(const Case& /*settings*/) {
  return kWidth;
}
template <Index kSpectra>
Index in_x_and_z(const Case& settings) {
  return SpectrumShape(settings.grid).size(kSpectra);
}
Index in_bands(const Case& settings) {
  return kVariableCount * count_bands(settings.grid.nx) * count_bands(settings.grid.nz);
}

template <Index (*kWidth)(const Case&)>
Index per_scalar(const Case& settings) {
  return std::ssize(settings.scalars) * kWidth(settings);
}
Index of_forces(const Case& settings) { return forces_in_row(settings) * kValuesIn<ForceSums<>>; }
Index of_drag(const Case& settings) {
  return terms::traits_of(settings).pulls_wall ? kValuesIn<DragSums<>> : 0;
}
Index of_upper_drag(const Case& settings) {
  return terms::wall_survey_of(settings).covers_side(terms::kUpperWall) ? kValuesIn<DragSums<>> : 0;
}
Index of_local_forces(const Case& settings) {
  return terms::traits_of(settings).is_local ? kValuesIn<DragSums<>> : 0;
}
Index of_sources(const Case& settings) {
  return terms::Forces::acts(settings) ? kValuesIn<SourceSums<>> : 0;
}
Index of_skewed_stress(const Case& settings) { return has_skewed_stress(settings) ? 1 : 0; }
Index of_wave(const Case& settings) {
  return settings.walls.oscillation ? kValuesIn<WallWaveSums<>> : 0;
}
Index of_wave_pdfs(const Case& settings) { return settings.walls.oscillation ? kPdfBins : 0; }
Index of_travelling_wave(const Case& settings) {
  const auto& wave = settings.walls.oscillation;
  return wave && wave->wavenumber != 0 ? of_wave(settings) : 0;
}
Index of_blowing(const Case& settings) { return blows(settings, kUpperWall) ? 1 : 0; }
Index of_unsteady_mean(const Case& settings) {
  return has_unsteady_mean(settings) ? kValuesIn<PlaneMomentSample> : 0;
}
Index of_unsteady_walls(const Case& settings) {
  const bool any = std::ranges::any_of(settings.scalars, &ScalarSettings::has_unsteady_walls);
  return any ? std::ssize(settings.scalars) : 0;
}

constexpr Index kScalarMoments = kValuesIn<ScalarMomentSums<>>;
constexpr Index kScalarBudgets = kValuesIn<ScalarBudgetSums<>>;

static_assert(kValuesIn<MomentSample> == 17 && kValuesIn<BudgetSample> == 57,
              "saves hold these rows, so put new sums in a new statistic");

}  // namespace

// clang-format off
const std::array<StatisticKind, kStatisticCount> kStatisticKinds{{
  // In the order of Statistic.
  //                      heights costly bulky  width
  {"moments",             all,    false, false, fixed<kValuesIn<MomentSample>>},
  {"budgets",             all,    true,  false, fixed<kValuesIn<BudgetSample>>},
  {"quadrants",           all,    true,  false, fixed<kValuesIn<QuadrantSums<>>>},
  {"spectra",             chosen, false, false, in_x_and_z<kVariableCount>},
  {"spectrograms",        all,    true,  true,  in_x_and_z<kSpectrogramSpectra>},
  {"plane_spectra",       chosen, true,  true,  in_bands},
  {"velocity_pdfs",       chosen, true,  true,  fixed<3 * kPdfBins>},
  {"wall_shear_pdfs",     walls,  true,  true,  fixed<2 * kPdfBins>},
  {"scalar_moments",      all,    false, false, per_scalar<fixed<kScalarMoments>>},
  {"scalar_budgets",      all,    true,  false, per_scalar<fixed<kScalarBudgets>>},
  {"scalar_spectra",      chosen, false, false, per_scalar<in_x_and_z<1>>},
  {"scalar_spectrograms", all,    true,  true,  per_scalar<in_x_and_z<1>>},
  {"forces",              all,    true,  false, of_forces},
  {"drag",                all,    false, false, of_drag},
  {"wall_wave",           walls,  false, false, of_wave},
  {"travelling_wave",     walls,  true,  false, of_travelling_wave},
  {"plane_moments",       all,    false, false, of_unsteady_mean},
  {"wall_offsets",        all,    false, false, of_unsteady_walls},
  {"wall_wave_pdfs",      walls,  true,  true,  of_wave_pdfs},
  {"spanwise_flux",       all,    false, false, of_skewed_stress},
  {"local_forces",        all,    false, false, of_local_forces},
  {"sources",             all,    true,  false, per_scalar<of_sources>},
  {"upper_drag",          all,    false, false, of_upper_drag},
  {"blowing",             walls,  false, false, of_blowing},
}};
// clang-format on

Statistic StatisticKind::statistic() const {
  return static_cast<Statistic>(this - kStatisticKinds.data());
}

std::vector<StatisticArray> arrays_of(const StatisticKind& kind, const Case& settings) {
  if (kind.width(settings) == 0) return {};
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
