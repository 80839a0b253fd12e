// journal/withheld-statistics.md has the measurements behind these rules.
#include "analysis/statistics/withheld.hpp"

#include <algorithm>
#include <regex>

#include "analysis/statistics/walls.hpp"

namespace millrace::inline analysis {
namespace {

constexpr const char* kBecauseOfWave =
    "The budget of k, ww and the other statistics of w's fluctuations are withheld, since they "
    "would count the walls' travelling wave as turbulence, as the diagnostics' turbulent_energy "
    "does. A table [[statistics.averages]] with phases gives the stresses without it.";
constexpr const char* kBecauseOfRolls =
    "The errors are withheld, since another seed may settle in another pattern of rolls. Take them "
    "from the spread of several seeds.";

// The wave is in w, and varies along x and y.
bool is_spoilt_by_wave(const std::string& name) {
  static const std::regex kSpoilt(
      "(folded/)?(ww|moments/(ww_about_planes|uu_plus_ww)|(skewness|flatness|pdfs/velocity)/w|"
      "vorticity/(xx|yy)|budgets/(ww|k)/.*|((spectra|spectrograms|correlations)/.|spectra_2d)/ww|"
      "surface_layer/turbulence_intensity)");
  return std::regex_match(name, kSpoilt);
}

void blank(std::vector<double>& numbers) { std::ranges::fill(numbers, std::nan("")); }

}  // namespace

bool counts_wave_as_turbulence(const Case& settings) { return WallWave(settings, {}).travels(); }

std::string_view why_no_errors(const Convergence& span) {
  return span.has_free_rolls ? kBecauseOfRolls : "";
}

void withhold(Quantity& quantity, const Case& settings, const Convergence& span) {
  if (counts_wave_as_turbulence(settings) && is_spoilt_by_wave(quantity.name)) {
    quantity.why_no_values = quantity.why_no_errors = kBecauseOfWave;
    blank(quantity.values);
  } else if (span.has_free_rolls) {
    quantity.why_no_errors = kBecauseOfRolls;
  } else {
    return;
  }
  blank(quantity.errors);
  blank(quantity.errors_in_wall_units);
}

std::string remarks_on_withheld(const Case& settings, const Convergence& span) {
  std::string remarks;
  if (counts_wave_as_turbulence(settings)) remarks.append(" ").append(kBecauseOfWave);
  if (span.batches() > 0 && span.has_free_rolls) remarks.append(" ").append(kBecauseOfRolls);
  return remarks;
}

}  // namespace millrace::inline analysis
