#include "files/report/surface_figures.hpp"

#include <cmath>

#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/wall_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "files/export/labels.hpp"

namespace millrace::inline files {
namespace {

using Values = std::vector<double>;
using Curves = std::vector<std::pair<std::string, std::string>>;  // legend and quantity

constexpr Index kMostTimes = 6;

// Ratios grow without bound where the shear or a flux ends, and would flatten the rest of a curve.
// So larger values than these are left out.
constexpr double kLargestGradient = 50, kLargestRichardson = 2, kLargestIntensity = 2;
constexpr double kLargestOverWallsLength = 10;

class SurfaceFigures {
 public:
  SurfaceFigures(const Statistics& statistics, const Case& settings, Json& figures)
      : statistics_(statistics),
        settings_(settings),
        figures_(figures),
        heights_(coordinate_of(Abscissa::y, settings).values) {
    for (double& y : heights_) y -= level_of_ground(settings);
  }

  void add_ratios() const {
    Curves gradients{{"φm", "surface_layer/phi_m"}};
    for (const ScalarSettings& scalar : settings_.scalars)
      gradients.emplace_back("φh of " + scalar.name, group_of(scalar) + "phi_h");
    add("Dimensionless gradients", "φ", lower_curves(gradients, kLargestGradient));
    add("Richardson numbers", "Ri",
        lower_curves({{"gradient", "surface_layer/gradient_richardson"},
                      {"flux", "surface_layer/flux_richardson"}},
                     kLargestRichardson));
    if (const Quantity* const at_walls = statistics_.find("walls/obukhov_length"))
      add("Local Obukhov length", "Λ / h",
          lower_curves({{"Λ", "surface_layer/obukhov_length"}},
                       kLargestOverWallsLength * std::abs(at_walls->values[0])));
    add("Turbulence intensity", "rms along the wind / speed",
        lower_curves({{"intensity", "surface_layer/turbulence_intensity"}}, kLargestIntensity));
  }

  void add_turning() const {
    const Quantity* const veer = statistics_.find("moments/veer");
    if (veer == nullptr || !has_cross_flow(settings_)) return;
    add("Veer", "veer (degrees)", {curve("veer", heights_, veer->values, veer->errors)});
    Values u = statistics_.find("u_mean")->values, w = statistics_.find("moments/w_mean")->values;
    const Window& span = statistics_.total();
    const Case averaged =
        with_wind_of(span, with_walls_shifted(settings_, span.mean_wall_shifts()));
    u.insert(u.begin(), averaged.walls.bottom_velocity[0]);
    w.insert(w.begin(), averaged.walls.bottom_velocity[1]);
    std::vector<Json> series{curve("mean velocity", u, w)};
    if (const auto wind = averaged.flow.geostrophic_wind)
      series.push_back(guide("geostrophic wind", {0, (*wind)[0]}, {0, (*wind)[1]}));
    figures_.push_back(figure("Hodograph", linear(with_units("u", {1, 0}, settings_)),
                              linear(with_units("w", {1, 0}, settings_)), series));
    figures_.back()["equal_scales"] = true;
  }

  // Of single windows, from the first to the last.
  void add_times() const {
    const std::vector<Window>& windows = statistics_.windows();
    const Index count = std::ssize(windows), shown = std::min(count, kMostTimes);
    if (shown < 2) return;
    Curves wanted{{"Mean velocity", "u_mean"}};
    for (const std::string name : {"fluid/u_mean", "moments/speed", "fluid/speed"})
      if (statistics_.find(name) != nullptr)
        wanted = {{name.ends_with("speed") ? "Mean speed" : "Mean velocity", name}};
    for (const ScalarSettings& scalar : settings_.scalars)
      if (const std::string name = group_of(scalar) + "mean";
          statistics_.find(name)->why_no_values.empty())
        wanted.emplace_back("Profile of " + scalar.name, name);
    std::map<std::string, std::vector<Json>> series;
    for (Index n = 0; n < shown; ++n) {
      const Index window = n * (count - 1) / (shown - 1);
      const std::vector<Quantity> own = statistics_.quantities_of_window(window);
      const std::string legend = fmt::format("t = {:.4g}", middle_time(windows[window]));
      for (const auto& [title, name] : wanted)
        series[name].push_back(curve(legend, heights_, find_quantity(own, name)->values));
    }
    for (const auto& [title, name] : wanted)
      add(title + " in time", with_units("mean", statistics_.find(name)->dimension, settings_),
          series[name]);
  }

 private:
  // As far up as the lower wall rules: to the lid, or to a closed channel's middle.
  std::vector<Json> lower_curves(const Curves& wanted, double largest) const {
    const auto count =
        std::ranges::upper_bound(heights_, -level_of_ground(settings_)) - heights_.begin();
    const auto lower = [&](const Values& all) { return Values(all.begin(), all.begin() + count); };
    std::vector<Json> series;
    for (const auto& [legend, name] : wanted) {
      const Quantity* const found = statistics_.find(name);
      if (found == nullptr) continue;
      Values values = lower(found->values);
      std::ranges::replace_if(
          values, [&](double value) { return std::abs(value) > largest; }, std::nan(""));
      if (std::ranges::any_of(values, [](double value) { return std::isfinite(value); }))
        series.push_back(curve(legend, lower(heights_), values, lower(found->errors)));
    }
    return series;
  }

  void add(const std::string& title, const std::string& label,
           const std::vector<Json>& series) const {
    if (!series.empty())
      figures_.push_back(figure(title, linear("height / h"), linear(label), series));
  }

  const Statistics& statistics_;
  const Case& settings_;
  Json& figures_;
  Values heights_;  // above the lower wall, or the ground's mean height
};

}  // namespace

void add_surface_figures(const Statistics& statistics, const Case& settings, Json& figures) {
  const SurfaceFigures surface(statistics, settings, figures);
  const bool is_boundary_layer =
      settings.walls.open || is_buoyant(settings) || settings.flow.rotation[kV] != 0;
  if (is_boundary_layer) {
    surface.add_ratios();
    surface.add_turning();
  }
  if (is_boundary_layer || !settings.scalars.empty()) surface.add_times();
}

}  // namespace millrace::inline files
