#include "files/export/labels.hpp"

#include <algorithm>
#include <map>
#include <regex>

#include "case/units.hpp"
#include "files/export/field_arrays.hpp"

namespace millrace::inline files {
namespace {

constexpr Dimension kLength{0, 1}, kTime{-1, 1}, kVelocity{1, 0}, kPressure{2, 0};

const std::map<std::string, std::pair<const char*, Dimension>> kOfFlow{
    {"u", {"streamwise velocity", kVelocity}},
    {"v", {"wall-normal velocity", kVelocity}},
    {"w", {"spanwise velocity", kVelocity}},
    {"p", {"pressure over density", kPressure}},
    {"velocity", {"velocity at the cell centres", kVelocity}},
    {"pressure", {"pressure over density", kPressure}},
    {"vorticity_x", {"streamwise vorticity", {1, -1}}},
    {"vorticity_y", {"wall-normal vorticity", {1, -1}}},
    {"vorticity_z", {"spanwise vorticity", {1, -1}}},
    {"q_criterion", {"second invariant of the velocity gradient", {2, -2}}},
    {"wall_stress_x", {"streamwise stress on the nearer wall, over density", kPressure}},
    {"wall_stress_z", {"spanwise stress on the nearer wall, over density", kPressure}},
    {"x", {"streamwise position", kLength}},
    {"y", {"wall-normal position", kLength}},
    {"z", {"spanwise position", kLength}},
    {"x_face", {"streamwise position of the faces", kLength}},
    {"y_face", {"wall-normal position of the faces", kLength}},
    {"z_face", {"spanwise position of the faces", kLength}},
    {"x_shift", {"distance that the frame has moved", kLength}},
    {"time", {"time", kTime}},
    {"step", {"step", {}}},
    {"probe", {"number of the probe", {}}},
    {"component", {"component of the velocity", {}}},
    {"timing-entry", {"entry of a drive's timing", {}}},
    {"pulsation-timing", {"the pulsation's period and phase, and first_x", {}}},
    {"oscillation-timing", {"the oscillation's period and phase, and first_x", {}}},
};

// The first pattern that matches a statistic's name gives its words. Failing that, the name does.
const std::vector<std::pair<const char*, const char*>> kOfStatistics{
    {"u_mean", "mean streamwise velocity"},
    {"(moments/)?w_mean", "mean spanwise velocity"},
    {"(mean_)?velocity", "$1velocity through the disc"},
    {"(mean_)?(thrust|power)", "$1$2 over density"},
    {"v_mean", "mean wall-normal velocity"},
    {"x", "streamwise position"},
    {"z", "spanwise position"},
    {"(moments/)?p_mean", "mean pressure over density"},
    {"moments/uu_plus_ww", "sum of the variances of u and w"},
    {"moments/speed", "mean speed relative to the lower wall"},
    {"moments/veer", "veer of the mean velocity"},
    {"(?:moments/)?([uvwp])\\1", "variance of $1"},
    {"(?:moments/)?([uvw])([vwp])", "covariance of $1 and $2"},
    {"stress/(.*)", "$1 shear stress"},
    {"(skewness|flatness)/(.)", "$1 of $2"},
    {"vorticity/(.).", "variance of the vorticity along $1"},
    {"budgets/(.*)/(.*)", "budget of $1: $2"},
    {"quadrants/uv_(.)", "uv from quadrant $1"},
    {"quadrants/share_(.)", "share of the plane in quadrant $1"},
    {"(?:spectra|spectrograms)/(.)/(..)", "$2 in each mode along $1"},
    {"correlations/(.)/(..)", "two-point correlation $2 along $1"},
    {"spectra_2d/(.)_modes", "modes in each band along $1"},
    {"spectra_2d/(..)", "$1 in each band of modes"},
    {"pdfs/velocity/(.)", "probability density of $1"},
    {"pdfs/wall_shear/(.)", "probability density of the wall stress along $1"},
    {"walls/stress_(.)", "wall stress along $1"},
    {"walls/re_tau", "friction Reynolds number"},
    {"walls/veer", "veer of the wall stress"},
    {"walls/power", "power that the wall spends on each unit of area"},
    {"walls/roughness_function", "roughness function"},
    {"walls/roughness_length", "roughness length"},
    {"fluid/share", "share of the plane that is fluid"},
    {"fluid/(.)_mean", "mean $1 over the fluid alone"},
    {"fluid/(..)", "$1 over the fluid alone"},
    {"walls/obukhov_length", "Obukhov length"},
    {"surface_layer/phi_m", "dimensionless shear"},
    {"surface_layer/(.*)_richardson", "$1 Richardson number"},
    {"surface_layer/obukhov_length", "local Obukhov length"},
    {"surface_layer/(.*)", "$1"},
    {"scalars/([^/]*)/phi_h", "dimensionless gradient of $1"},
    {"scalars/([^/]*)/nusselt", "Nusselt number of $1"},
    {"scalars/([^/]*)/from_wall", "difference of the mean of $1 from the wall's value"},
    {"scalars/([^/]*)/flux_(.)", "turbulent flux of $1 along $2"},
    {"scalars/([^/]*)/spectr[a-z]*/(.)", "variance of $1 in each mode along $2"},
    {"scalars/([^/]*)/budgets/(.*)/(.*)", "budget of the $2 of $1: $3"},
    {"scalars/([^/]*)/(.*)", "$2 of $1"},
    {"(spectra_|wall_)?y", "wall-normal position"},
    {"(spectra_|wall_)?y_plus", "height above the lower wall, or the ground's mean"},
    {"k([xz])(_plus)?", "wavenumber along $1"},
    {"r([xz])(_plus)?", "separation along $1"},
    {"deviation", "deviation from the mean, in standard deviations"},
    {"stress(_plus)?", "wall stress"},
};

std::string words_for(std::string name) {
  static const auto kPatterns = [] {
    std::vector<std::pair<std::regex, const char*>> patterns;
    patterns.reserve(kOfStatistics.size());
    for (const auto& [pattern, words] : kOfStatistics) patterns.emplace_back(pattern, words);
    return patterns;
  }();
  for (const auto& [pattern, words] : kPatterns)
    if (std::smatch found; std::regex_match(name, found, pattern)) {
      name = found.format(words);
      break;
    }
  std::ranges::replace(name, '_', ' ');
  return name;
}

std::string product_of(std::initializer_list<std::pair<std::string, int>> factors) {
  std::string text;
  for (const auto& [unit, power] : factors)
    if (power != 0)
      text += (text.empty() ? "" : " ") + (power == 1 ? unit : fmt::format("{}^{}", unit, power));
  return text.empty() ? "1" : text;
}

std::string scalar_in(Dimension dimension, const Case& settings) {
  return dimension.scalar != 0 ? settings.scalars.at(dimension.which_scalar).name : "";
}

void set_labels(const hdf5::Dataset& dataset, const std::string& words, const std::string& units) {
  dataset.set("long_name", words);
  dataset.set("units", units);
}

// In the case's own units, as in "Ub^3 h^-1". [heat] is the unit of the scalar of that name.
std::string units_text(Dimension dimension, const Case& settings) {
  const Units units = units_of(settings);
  if (dimension.velocity == -1 && dimension.length == 1 && dimension.scalar == 0) return units.time;
  return product_of({{"[" + scalar_in(dimension, settings) + "]", dimension.scalar},
                     {units.velocity, dimension.velocity},
                     {"h", dimension.length}});
}

}  // namespace

std::string with_units(std::string_view words, Dimension dimension, const Case& settings) {
  return fmt::format("{} ({})", words,
                     std::regex_replace(units_text(dimension, settings), std::regex("\\^2"), "²"));
}

void label_flow(const hdf5::Dataset& dataset, const std::string& path, const Case& settings) {
  const std::string name = Path(path).filename();
  for (Index number = 0; const ScalarSettings& scalar : settings.scalars) {
    if (name == scalar.name || name == centred_name(scalar.name))
      return set_labels(dataset, scalar.name, units_text({0, 0, 1, number}, settings));
    ++number;
  }
  if (const auto known = kOfFlow.find(name); known != kOfFlow.end())
    set_labels(dataset, known->second.first, units_text(known->second.second, settings));
}

void label_statistic(const hdf5::Dataset& dataset, std::string name, Dimension dimension,
                     const Case& settings) {
  const auto take = [&](std::string_view group) {
    const bool is_in_it = name.starts_with(group);
    if (is_in_it) name.erase(0, group.size());
    return is_in_it;
  };
  const bool in_wall_units = take("wall_units/"), is_error = take("errors/");
  take("folded/");
  const std::string wall_units =
      product_of({{scalar_in(dimension, settings) + "τ", dimension.scalar},
                  {"uτ", dimension.velocity},
                  {"(ν/uτ)", dimension.length}});
  set_labels(dataset, (is_error ? "standard error: " : "") + words_for(name),
             name == "moments/veer" || name == "walls/veer" || name == "yaw" ? "degree"
             : name == "phase"                                               ? "radian"
             : in_wall_units                                                 ? wall_units
                             : units_text(dimension, settings));
}

}  // namespace millrace::inline files
