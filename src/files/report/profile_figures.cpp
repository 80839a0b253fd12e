#include "files/report/profile_figures.hpp"

#include <cmath>
#include <optional>
#include <regex>
#include <set>

namespace millrace::inline files {
namespace {

using Values = std::vector<double>;

constexpr double kKarman = 0.41;
constexpr double kIntercept = 5.2;

enum class Shown { plain, root, negated, indicator };

struct DrawnColumn {
  const char* legend;
  std::string column;
  Shown shown = Shown::plain;
};

struct ProfilePlot {
  std::string title;
  std::string label;
  bool logarithmic_height;
  std::vector<DrawnColumn> lines;
  // For a guide to the logarithmic law.
  const char* law = nullptr;
  double (*by_law)(double y_plus) = nullptr;
};

const std::vector<ProfilePlot> kPlots{
    {"Mean velocity",
     "U⁺",
     true,
     {{"U⁺", "u_mean"}},
     "ln(y⁺) / 0.41 + 5.2",
     [](double y_plus) { return std::log(y_plus) / kKarman + kIntercept; }},
    {"Indicator of the log law",
     "y⁺ dU⁺/dy⁺",
     true,
     {{"indicator", "u_mean", Shown::indicator}},
     "1 / 0.41",
     [](double) { return 1 / kKarman; }},
    {"Velocity fluctuations",
     "rms / uτ",
     false,
     {{"u", "uu", Shown::root}, {"v", "vv", Shown::root}, {"w", "ww", Shown::root}}},
    {"Reynolds shear stress",
     "−uv / uτ²",
     false,
     {{"all quadrants", "uv", Shown::negated},
      {"outward", "quadrants_uv_1", Shown::negated},
      {"ejections", "quadrants_uv_2", Shown::negated},
      {"inward", "quadrants_uv_3", Shown::negated},
      {"sweeps", "quadrants_uv_4", Shown::negated}}},
    // Incompressibility makes the pressure strain zero.
    {"Budget of turbulent energy",
     "rate ν / uτ⁴",
     true,
     {{"production", "budgets_k_production"},
      {"dissipation", "budgets_k_dissipation"},
      {"pressure diffusion", "budgets_k_pressure_diffusion"},
      {"turbulent diffusion", "budgets_k_turbulent_diffusion"},
      {"viscous diffusion", "budgets_k_viscous_diffusion"},
      {"rotation", "budgets_k_rotation"},
      {"drag", "budgets_k_drag"},
      {"buoyancy", "budgets_k_buoyancy"},
      {"residual", "budgets_k_residual"}}},
    {"Skewness",
     "skewness",
     true,
     {{"u", "skewness_u"}, {"v", "skewness_v"}, {"w", "skewness_w"}, {"p", "skewness_p"}}},
    {"Flatness",
     "flatness",
     true,
     {{"u", "flatness_u"}, {"v", "flatness_v"}, {"w", "flatness_w"}, {"p", "flatness_p"}}},
};

// A column, and one that is drawn in its place if the profiles have it. The last of them wins. Over
// ground that is the fluid's own average. Where the wall moves or the wind turns, the law of the
// wall is about the relative speed.
const std::vector<std::pair<std::string, std::string>> kStandIns{
    {"u_mean", "fluid_u_mean"}, {"uu", "fluid_uu"},          {"vv", "fluid_vv"},
    {"ww", "fluid_ww"},         {"u_mean", "moments_speed"}, {"u_mean", "fluid_speed"}};

// Those of every flow, and then those of each scalar that any source has.
std::vector<ProfilePlot> plots_for(std::span<const WallProfiles> sources) {
  static const std::regex kOfScalar(
      "scalars_(.{1,32}?)_(from_wall|variance|flux_[xy]|budgets_variance_[a-z_]+)(_error)?");
  std::set<std::string> scalars;
  for (const WallProfiles& source : sources)
    for (const auto& [name, values] : source.columns)
      if (std::smatch found; std::regex_match(name, found, kOfScalar)) scalars.insert(found[1]);
  std::vector<ProfilePlot> plots = kPlots;
  for (const std::string& scalar : scalars) {
    const std::string group = "scalars_" + scalar + "_", budget = group + "budgets_variance_";
    plots.push_back({"Mean of " + scalar,
                     fmt::format("|{0} − wall's| / {0}τ", scalar),
                     true,
                     {{"mean", group + "from_wall"}}});
    plots.push_back({"Fluctuations of " + scalar,
                     fmt::format("rms / {0}τ, flux / ({0}τ uτ)", scalar),
                     false,
                     {{"rms", group + "variance", Shown::root},
                      {"flux in x", group + "flux_x"},
                      {"flux in y", group + "flux_y"}}});
    plots.push_back({"Budget of the variance of " + scalar,
                     fmt::format("rate ν / ({}τ uτ)²", scalar),
                     true,
                     {{"production", budget + "production"},
                      {"dissipation", budget + "dissipation"},
                      {"turbulent diffusion", budget + "turbulent_diffusion"},
                      {"molecular diffusion", budget + "molecular_diffusion"},
                      {"residual", budget + "residual"}}});
  }
  return plots;
}

// y dU/dy, between neighbouring heights.
Json indicator(std::string_view name, const Values& y, const Values& u) {
  Values heights, values;
  for (std::size_t j = 1; j < y.size(); ++j) {
    heights.push_back((y[j] + y[j - 1]) / 2);
    values.push_back(heights.back() * (u[j] - u[j - 1]) / (y[j] - y[j - 1]));
  }
  return curve(name, heights, values);
}

std::optional<Json> curve_of(std::string_view name, const WallProfiles& profiles,
                             const DrawnColumn& line) {
  const auto column = [&](const std::string& wanted) {
    return profiles.columns.contains(wanted) ? profiles.columns.at(wanted) : Values();
  };
  std::string shown = line.column;
  for (const auto& [usual, better] : kStandIns)
    if (usual == line.column && profiles.columns.contains(better)) shown = better;
  Values values = column(shown), errors = column(shown + "_error");
  if (values.empty()) return std::nullopt;
  const Values& heights = profiles.heights_of(shown);
  if (errors.size() != values.size()) errors.clear();
  if (line.shown == Shown::indicator) return indicator(name, heights, values);
  for (std::size_t j = 0; j < values.size(); ++j) {
    if (line.shown == Shown::negated) values[j] = -values[j];
    if (line.shown != Shown::root) continue;
    values[j] = std::sqrt(values[j]);
    if (!errors.empty()) errors[j] /= 2 * values[j];
  }
  return curve(name, heights, values, errors);
}

void add_figure(std::string_view title, const ProfilePlot& plot, std::vector<Json> series,
                double highest, Json& figures) {
  constexpr double kLawBegins = 10, kLeastHeightWithLaw = 55;
  if (series.empty()) return;
  if (plot.law != nullptr && highest > kLeastHeightWithLaw)
    series.push_back(
        guide(plot.law, {kLawBegins, highest}, {plot.by_law(kLawBegins), plot.by_law(highest)}));
  figures.push_back(figure(title, plot.logarithmic_height ? logarithmic("y⁺") : linear("y⁺"),
                           linear(plot.label), series));
}

}  // namespace

void add_profile_figures(const WallProfiles& profiles, Json& figures) {
  for (const ProfilePlot& plot : plots_for({&profiles, 1})) {
    std::vector<Json> series;
    for (const DrawnColumn& line : plot.lines)
      if (const auto drawn = curve_of(line.legend, profiles, line)) series.push_back(*drawn);
    add_figure(plot.title, plot, series, profiles.y_plus.back(), figures);
  }
}

void add_overlaid_figures(const std::vector<WallProfiles>& sources, Json& figures) {
  for (const ProfilePlot& plot : plots_for(sources))
    for (const DrawnColumn& line : plot.lines) {
      std::vector<Json> series;
      double highest = 0;
      for (std::size_t place = 0; place < sources.size(); ++place) {
        const WallProfiles& source = sources[place];
        std::optional<Json> drawn = curve_of(source.label, source, line);
        if (!drawn) continue;
        drawn->update({{"colour", place}, {"dots", source.is_reference}});
        series.push_back(*drawn);
        highest = std::max(highest, std::ranges::max(source.y_plus));
      }
      add_figure(
          plot.lines.size() > 1 ? fmt::format("{}: {}", plot.title, line.legend) : plot.title, plot,
          series, highest, figures);
    }
}

bool is_drawn(const std::string& column) {
  const WallProfiles alone{.columns = {{column, {}}}};
  for (const ProfilePlot& plot : plots_for({&alone, 1}))
    for (const DrawnColumn& line : plot.lines)
      if (column == line.column || column == line.column + "_error") return true;
  return std::ranges::any_of(kStandIns, [&](const auto& pair) {
    return column == pair.second || column == pair.second + "_error";
  });
}

}  // namespace millrace::inline files
