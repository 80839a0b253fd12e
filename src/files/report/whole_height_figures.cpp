#include "files/report/whole_height_figures.hpp"

#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "files/export/labels.hpp"

namespace millrace::inline files {
namespace {

struct NamedCurve {
  const char* legend;
  std::string quantity;
  double sign = 1;
};

}  // namespace

void add_whole_height_figures(const Statistics& statistics, const Case& settings, Json& figures) {
  const std::vector<double> y = coordinate_of(Abscissa::y, settings).values;
  const auto curves = [&](const std::vector<NamedCurve>& wanted, bool wall_units = false) {
    std::vector<Json> series;
    for (const auto& [legend, name, sign] : wanted) {
      const Quantity* found = statistics.find(name);
      if (found == nullptr) continue;
      Quantity quantity = wall_units ? statistics.in_wall_units(*found) : *found;
      for (double& value : quantity.values) value *= sign;
      series.push_back(curve(legend, y, quantity.values, quantity.errors));
    }
    return series;
  };
  const auto add = [&](const std::string& title, const std::string& label,
                       const std::vector<Json>& series) {
    figures.push_back(figure(title, linear("y / h"), linear(label), series));
  };
  // In the case's units, which the curves share.
  const auto add_plain = [&](const std::string& title, const char* what,
                             const std::vector<NamedCurve>& wanted) {
    const Dimension dimension = statistics.find(wanted.front().quantity)->dimension;
    add(title, with_units(what, dimension, settings), curves(wanted));
  };

  if (statistics.has_wall_units()) {
    std::vector<Json> series = curves({{"turbulent", "uv", -1},
                                       {"viscous", "stress/viscous"},
                                       {"total", "stress/total"},
                                       {"canopy", "stress/canopy"},
                                       {"ground", "stress/surface"},
                                       {"turbines", "stress/turbines"},
                                       {"forces", "stress/forces"},
                                       {"Coriolis", "stress/coriolis"}},
                                      true);
    const auto total = statistics.in_wall_units(*statistics.find("stress/total")).values;
    series.push_back(guide("straight", {y.front(), y.back()}, {total.front(), total.back()}));
    add("Shear stress balance", "stress / uτ²", series);
  }
  if (!statistics.has_wall_units() || !statistics.symmetry().folds || has_skewed_stress(settings)) {
    const bool has_ground = statistics.find("fluid/share") != nullptr;
    const auto of_fluid = [&](const std::string& name) {
      return has_ground ? "fluid/" + name : name;
    };
    add_plain("Mean velocities", "velocity",
              {{"u", of_fluid("u_mean")}, {"w", has_ground ? "fluid/w_mean" : "moments/w_mean"}});
    add_plain("Variances", "variance",
              {{"uu", of_fluid("uu")}, {"vv", of_fluid("vv")}, {"ww", of_fluid("ww")}});
  }
  for (const ScalarSettings& scalar : settings.scalars) {
    const std::string group = group_of(scalar);
    if (!statistics.find(group + "mean")->why_no_values.empty()) continue;
    add_plain("Profile of " + scalar.name, "mean", {{"mean", group + "mean"}});
    add_plain("Variance of " + scalar.name, "variance", {{"variance", group + "variance"}});
    add_plain("Upward flux of " + scalar.name, "flux",
              {{"turbulent", group + "flux_y"},
               {"molecular", group + "molecular_flux"},
               {"total", group + "total_flux"}});
  }
}

}  // namespace millrace::inline files
