#include "files/report/plain_profiles.hpp"

#include <regex>
#include <set>

namespace millrace::inline files {
namespace {

struct PlainPlot {
  const char* columns;  // a pattern, whose groups the title may use
  const char* title;
  const char* label;
};

constexpr std::array<PlainPlot, 11> kPlainPlots{{
    {"(?:moments_)?([uw])_mean", "Profile of $1", "velocity"},
    {"([uvw])\\1", "Variance of $1", "variance"},
    {"uv", "Covariance of u and v", "covariance"},
    {"budgets_k_(.*)", "Rate of turbulent energy: $1", "rate"},
    {"skewness_(.)", "Skewness of $1", "skewness"},
    {"flatness_(.)", "Flatness of $1", "flatness"},
    {"scalars_(.*)_mean", "Profile of $1", "mean"},
    {"scalars_(.*)_variance", "Variance of $1", "variance"},
    {"scalars_(.*)_flux_([xy])", "Turbulent flux of $1 in $2", "flux"},
    {"scalars_(.*)_(molecular|total)_flux", "Upward flux of $1: $2", "flux"},
    {"scalars_(.*)_budgets_variance_(.*)", "Rate of the variance of $1: $2", "rate"},
}};

std::vector<Json> curves_of(const std::vector<PlainProfiles>& sources, const std::string& name) {
  std::vector<Json> series;
  for (std::size_t place = 0; place < sources.size(); ++place) {
    const auto& [label, columns] = sources[place];
    if (!columns.contains(name)) continue;
    const auto errors = columns.find(name + "_error");
    series.push_back(curve(label, columns.at("y"), columns.at(name),
                           errors != columns.end() ? errors->second : std::vector<double>()));
    series.back()["colour"] = place;
  }
  return series;
}

}  // namespace

void add_plain_figures(const std::vector<PlainProfiles>& sources, Json& figures) {
  std::set<std::string> names;
  for (const PlainProfiles& source : sources)
    for (const auto& [name, values] : source.columns)
      if (!name.ends_with("_error")) names.insert(name);
  for (const PlainPlot& plot : kPlainPlots) {
    const std::regex pattern(plot.columns);
    for (const std::string& name : names)
      if (std::smatch found; std::regex_match(name, found, pattern))
        figures.push_back(figure(found.format(plot.title), linear("y / h"), linear(plot.label),
                                 curves_of(sources, name)));
  }
}

}  // namespace millrace::inline files
