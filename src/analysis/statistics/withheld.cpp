// journal/withheld-statistics.md has the measurements behind these rules.
#include "analysis/statistics/withheld.hpp"

#include <algorithm>
#include <regex>

#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "case/ambient.hpp"
#include "case/ground.hpp"

namespace millrace::inline analysis {
namespace {

constexpr const char* kBecauseOfWave =
    "The budget of k, ww and the other statistics of w's fluctuations are withheld, since they "
    "would count the walls' travelling wave as turbulence, as the diagnostics' turbulent_energy "
    "does. A table [[statistics.averages]] with phases gives the stresses without it.";
constexpr const char* kBecauseOfRolls =
    "The errors are withheld, since another seed may settle in another pattern of rolls. Take them "
    "from the spread of several seeds.";
constexpr const char* kBecauseOfGround =
    "It is withheld at the heights that cut the ground, since the pressure in the ground, and the "
    "shear on the wall under it, have no meaning.";
constexpr const char* kBecauseOfOldDrags =
    "The walls' stresses and all that is scaled by them are withheld, since the release that began "
    "this job summed the drag that stands on a wall with other forces. A new job, which may start "
    "from this one, gives them.";
constexpr const char* kBecauseOfEntry =
    "It is withheld, since this scalar enters with a value of its own, and develops along the box. "
    "A table [[statistics.averages]] that keeps x gives its statistics.";
constexpr const char* kBecauseOfBlowing =
    "It is withheld in the two cells beside a wall that blows, where its sums take v on the wall "
    "for 0.";

bool needs_wall_stress(const std::string& name) {
  static const std::regex kNeeds(
      "walls/(stress_.|re_tau|veer|obukhov_length|roughness_.*)|surface_layer/phi_m|"
      "scalars/.*/phi_h|stress/(canopy|surface|forces)");
  return std::regex_match(name, kNeeds);
}

bool needs_whole_plane_of_fluid(const std::string& name) {
  static const std::regex kNeeds(
      "moments/(p_mean|[puvw]p)|(skewness|flatness)/p|pdfs/wall_shear/.|"
      "((spectra|spectrograms|correlations)/.|spectra_2d)/pp");
  return std::regex_match(name, kNeeds);
}

void withhold_in_ground(Quantity& quantity, const Case& settings) {
  const auto ground = ground_of(settings);
  if (!ground || !needs_whole_plane_of_fluid(quantity.name)) return;
  const std::vector<double> heights = coordinate_of(quantity.abscissae.front(), settings).values;
  const std::size_t width = quantity.values.size() / heights.size();
  for (std::size_t n = 0; n < heights.size(); ++n) {
    const Index j = cell_at_height(settings.grid, heights[n]);
    if (ground->components[kU].open_share[j] == 1 && ground->components[kW].open_share[j] == 1)
      continue;
    quantity.why_no_values = quantity.why_no_errors = kBecauseOfGround;
    for (auto* numbers : {&quantity.values, &quantity.errors, &quantity.errors_in_wall_units})
      if (!numbers->empty()) std::ranges::fill(std::span(*numbers).subspan(n * width, width), NAN);
  }
}

void withhold_beside_blowing(Quantity& quantity, const Case& settings) {
  static const std::regex kNeeds(
      "(folded/)?((scalars/.*/)?budgets/.*|vorticity/(xx|zz)|moments/vw|quadrants/.*)");
  if (!blows(settings, kLowerWall) || !std::regex_match(quantity.name, kNeeds)) return;
  const bool has_top = blows(settings, kUpperWall) && !quantity.name.starts_with("folded/");
  quantity.why_no_values = quantity.why_no_errors = kBecauseOfBlowing;
  for (auto* numbers : {&quantity.values, &quantity.errors, &quantity.errors_in_wall_units}) {
    const std::size_t cells = std::min<std::size_t>(2, numbers->size());
    std::ranges::fill(std::span(*numbers).first(cells), NAN);
    if (has_top) std::ranges::fill(std::span(*numbers).last(cells), NAN);
  }
}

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

void withhold(Quantity& quantity, const Case& settings, const Convergence& span,
              const Regime& regime) {
  withhold_in_ground(quantity, settings);
  withhold_beside_blowing(quantity, settings);
  if (regime.old_drags.are_mixed() && needs_wall_stress(quantity.name)) {
    quantity.why_no_values = quantity.why_no_errors = kBecauseOfOldDrags;
    blank(quantity.values);
  } else if (counts_wave_as_turbulence(settings) && is_spoilt_by_wave(quantity.name)) {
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

void withhold_stand_in(Quantity& quantity, const Case& whole) {
  if (std::ranges::none_of(whole.scalars, [&](const ScalarSettings& scalar) {
        return value_on_entry(whole, scalar) &&
               quantity.name.find(group_of(scalar)) != std::string::npos;
      }))
    return;
  quantity.why_no_values = quantity.why_no_errors = kBecauseOfEntry;
  for (auto* numbers : {&quantity.values, &quantity.errors, &quantity.errors_in_wall_units})
    blank(*numbers);
}

std::string remarks_on_withheld(const Case& settings, const Convergence& span) {
  std::string remarks;
  if (counts_wave_as_turbulence(settings)) remarks.append(" ").append(kBecauseOfWave);
  if (span.batches() > 0 && span.has_free_rolls) remarks.append(" ").append(kBecauseOfRolls);
  if (OldDrags(settings).are_mixed()) remarks.append(" ").append(kBecauseOfOldDrags);
  return remarks;
}

}  // namespace millrace::inline analysis
