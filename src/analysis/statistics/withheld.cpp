// journal/withheld-statistics.md has the measurements behind the two lists.
#include "analysis/statistics/withheld.hpp"

#include <algorithm>
#include <regex>

#include "analysis/statistics/walls.hpp"

namespace millrace::inline analysis {
namespace {

constexpr const char* kBecauseOfWave =
    "The budget of k, ww and the other statistics of w's fluctuations are withheld, since they "
    "would count the walls' travelling wave as turbulence, as the diagnostics' turbulent_energy "
    "does.";
constexpr const char* kBecauseOfRolls =
    "The errors of uu, ww and all else that depends on the rolls' direction are withheld, since "
    "another seed may turn the rolls. The other errors hold for this run's pattern of rolls.";

// The wave is in w, and varies along x and y.
bool is_spoilt_by_wave(const std::string& name) {
  static const std::regex kSpoilt(
      "(folded/)?(ww|moments/(ww_about_planes|uu_plus_ww)|(skewness|flatness|pdfs/velocity)/w|"
      "vorticity/(xx|yy)|budgets/(ww|k)/.*|((spectra|spectrograms|correlations)/.|spectra_2d)/ww|"
      "surface_layer/turbulence_intensity)");
  return std::regex_match(name, kSpoilt);
}

// Whether it stays the same when the flow is turned about y. A new quantity has no error in such a
// flow until it is listed.
bool is_blind_to_direction(const std::string& name) {
  static const std::regex kBlind(
      "(folded/)?(vv|moments/(uu_plus_ww|p_mean|pp|vp)|(skewness|flatness)/[vp]|vorticity/yy|"
      "budgets/(vv|k)/.*|scalars/[^/]*/(?!flux_[xz]|spectr).*)");
  return std::regex_match(name, kBlind);
}

void blank(std::vector<double>& numbers) { std::ranges::fill(numbers, std::nan("")); }

}  // namespace

bool counts_wave_as_turbulence(const Case& settings) { return WallWave(settings, {}).travels(); }

bool has_rolls_of_any_direction(const Case& settings) {
  return !is_sheared(settings) && settings.grid.nx > 1 && settings.grid.nz > 1;
}

void withhold(Quantity& quantity, const Case& settings) {
  if (counts_wave_as_turbulence(settings) && is_spoilt_by_wave(quantity.name)) {
    quantity.why_no_values = quantity.why_no_errors = kBecauseOfWave;
    blank(quantity.values);
  } else if (has_rolls_of_any_direction(settings) && !is_blind_to_direction(quantity.name)) {
    quantity.why_no_errors = kBecauseOfRolls;
  } else {
    return;
  }
  blank(quantity.errors);
  blank(quantity.errors_in_wall_units);
}

std::string remarks_on_withheld(const Case& settings, bool has_errors) {
  std::string remarks;
  if (counts_wave_as_turbulence(settings)) remarks.append(" ").append(kBecauseOfWave);
  if (has_errors && has_rolls_of_any_direction(settings))
    remarks.append(" ").append(kBecauseOfRolls);
  return remarks;
}

}  // namespace millrace::inline analysis
