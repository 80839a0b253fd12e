// journal/withheld-statistics.md has the measurements behind the two lists.
#include "analysis/statistics/withheld.hpp"

#include <algorithm>
#include <regex>

#include "analysis/statistics/walls.hpp"
#include "case/scales.hpp"

namespace millrace::inline analysis {
namespace {

constexpr const char* kBecauseOfWave =
    "The budget of k, ww and the other statistics of w's fluctuations are withheld, since they "
    "would count the walls' travelling wave as turbulence, as the diagnostics' turbulent_energy "
    "does.";
constexpr const char* kBecauseOfRolls =
    "The errors of uu, ww and all else that depends on the rolls' direction are withheld, since "
    "another seed may turn the rolls.";
constexpr const char* kBecauseOfPattern =
    "All errors are withheld, since in convection this weak, narrow or rotating another seed may "
    "settle in another pattern of rolls. Compare several seeds.";

// The least at which seeds were found to agree. It holds for the Grashof number too.
constexpr double kLeastRayleigh = 1e5;
constexpr Index kLeastCellsAcross = 8;  // with fewer, the flow is all but two-dimensional

// The wave is in w, and varies along x and y.
bool is_spoilt_by_wave(const std::string& name) {
  static const std::regex kSpoilt(
      "(folded/)?(ww|moments/(ww_about_planes|uu_plus_ww)|(skewness|flatness|pdfs/velocity)/w|"
      "vorticity/(xx|yy)|budgets/(ww|k)/.*|((spectra|spectrograms|correlations)/.|spectra_2d)/ww|"
      "surface_layer/turbulence_intensity)");
  return std::regex_match(name, kSpoilt);
}

// Whether it stays the same when the flow is turned about y. A new quantity has no error in such a
// flow until it is listed. The pressure's moments stay the same too, but they follow the largest
// rolls, which change more slowly than the batches.
bool is_blind_to_direction(const std::string& name) {
  static const std::regex kBlind(
      "(folded/)?(vv|moments/uu_plus_ww|(skewness|flatness)/v|vorticity/yy|"
      "budgets/(vv|k)/.*|scalars/[^/]*/(?!flux_[xz]|spectr).*)");
  return std::regex_match(name, kBlind);
}

// Null if the rolls withhold no error of a quantity of that name.
const char* why_rolls_withhold(const std::string& name, const Case& settings) {
  if (may_keep_a_pattern_of_rolls(settings)) return kBecauseOfPattern;
  return is_sheared(settings) || is_blind_to_direction(name) ? nullptr : kBecauseOfRolls;
}

void blank(std::vector<double>& numbers) { std::ranges::fill(numbers, std::nan("")); }

}  // namespace

bool counts_wave_as_turbulence(const Case& settings) { return WallWave(settings, {}).travels(); }

bool may_keep_a_pattern_of_rolls(const Case& settings) {
  if (is_sheared(settings)) return false;
  double prandtl = 1;
  for (const ScalarSettings& scalar : settings.scalars)
    if (scalar.buoyancy != 0) prandtl = std::min(prandtl, scalar.prandtl);
  const Grid& grid = settings.grid;
  return grashof_number(settings) * prandtl < kLeastRayleigh || rotation_rate(settings) != 0 ||
         std::min(grid.lx, grid.lz) < height_of(grid) ||
         std::min(grid.nx, grid.nz) < kLeastCellsAcross;
}

void withhold(Quantity& quantity, const Case& settings) {
  if (counts_wave_as_turbulence(settings) && is_spoilt_by_wave(quantity.name)) {
    quantity.why_no_values = quantity.why_no_errors = kBecauseOfWave;
    blank(quantity.values);
  } else if (const char* why = why_rolls_withhold(quantity.name, settings)) {
    quantity.why_no_errors = why;
  } else {
    return;
  }
  blank(quantity.errors);
  blank(quantity.errors_in_wall_units);
}

std::string remarks_on_withheld(const Case& settings, bool has_errors) {
  std::string remarks;
  if (counts_wave_as_turbulence(settings)) remarks.append(" ").append(kBecauseOfWave);
  if (has_errors && !is_sheared(settings))
    remarks.append(" ").append(why_rolls_withhold("uu", settings));
  return remarks;
}

}  // namespace millrace::inline analysis
