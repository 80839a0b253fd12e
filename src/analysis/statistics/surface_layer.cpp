#include "analysis/statistics/surface_layer.hpp"

#include <cmath>

#include "analysis/statistics/column.hpp"
#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/wall_quantities.hpp"
#include "analysis/statistics/walls.hpp"

namespace millrace::inline analysis {
namespace {

using Column = WallNormalColumn;

// Of the squared friction velocity. A turbulent stress under this is a laminar flow's rounding.
constexpr double kLeastStress = 1e-10;

Column finite_or_unknown(const Column& column) {
  return column.apply([](double value) { return std::isfinite(value) ? value : std::nan(""); });
}

// The slopes in y of the means of u and w, at the centres.
std::array<Column, 2> shear_of(const Column& u, const Column& w, const Case& settings) {
  const Spacings d(settings.grid);
  std::array faces{d.slope_on_faces(u), d.slope_on_faces(w)};
  for (const FrictionWall& wall : friction_walls(settings)) {
    const double reach = (wall.face == 0 ? 1 : -1) * d.dy[wall.cell] / 2;
    faces[0][wall.face] = (u[wall.cell] - wall.u) / reach;
    faces[1][wall.face] = (w[wall.cell] - wall.w) / reach;
  }
  return {means(faces[0]), means(faces[1])};
}

}  // namespace

void add_surface_layer_quantities(const Averages& averages, const Case& settings,
                                  std::vector<Quantity>& quantities) {
  if (!averages.regime.is_sheared) return;
  const Column zero(0.0, settings.grid.ny());
  const auto of = [&](const std::string& name) {
    const Quantity* const found = find_quantity(quantities, name);
    return found != nullptr ? Column(found->values.data(), found->values.size()) : zero;
  };
  const auto add = [&](const std::string& name, const Column& values, Dimension dimension = {}) {
    const Column known = finite_or_unknown(values);
    quantities.push_back({name, dimension, {std::begin(known), std::end(known)}});
    quantities.back().mirror = 0;
  };
  const std::vector<double>& faces = settings.grid.y_faces;
  Column height = means(Column(faces.data(), faces.size())) - level_of_ground(settings);
  height[height <= 0.0] = std::nan("");
  const double wall_stress = size_of_stress(steady_stresses(averages, settings)[0], settings);
  const double u_tau = std::sqrt(wall_stress);
  const Column steady_w =
      of("moments/w_mean") - Column(averages.swing.data(), averages.swing.size());
  const auto [du, dw] = shear_of(of("u_mean"), steady_w, settings);
  const Column shear_squared = du * du + dw * dw;
  add("surface_layer/phi_m", kKarmanOfSurfaceLayer * height * std::sqrt(shear_squared) / u_tau);

  Column stratification = zero, turbulent_buoyancy = zero, total_buoyancy = zero;
  for (const ScalarSettings& scalar : settings.scalars) {
    const std::string group = group_of(scalar);
    const Column slope = of(group + "molecular_flux") / -scalar.diffusivity(settings.flow);
    const double scale = -of(group + "wall_flux")[0] / u_tau;
    add(group + "phi_h", kKarmanOfSurfaceLayer * height * slope / scale);
    stratification += scalar.buoyancy * slope;
    turbulent_buoyancy += scalar.buoyancy * of(group + "flux_y");
    total_buoyancy += scalar.buoyancy * of(group + "total_flux");
  }
  if (is_buoyant(settings))
    add("surface_layer/gradient_richardson", stratification / shear_squared);

  // uw and vw come from the costly samples. They vanish unless the mean flow has a part along z.
  const bool crosses = has_cross_flow(settings);
  if (crosses && averages(Statistic::budgets).empty()) return;
  const Column uv = of("uv"), uw = crosses ? of("moments/uw") : zero,
               vw = crosses ? of("moments/vw") : zero;
  const auto [wall_u, wall_w] = settings.walls.bottom_velocity;
  const Column u = of("u_mean") - wall_u;
  const Column w = crosses ? Column(steady_w - wall_w) : zero;
  const Column along_wind = of("uu") * u * u + 2.0 * uw * u * w + of("ww") * w * w;
  add("surface_layer/turbulence_intensity", std::sqrt(std::abs(along_wind)) / (u * u + w * w));
  if (!is_buoyant(settings)) return;

  Column production = -(uv * du + vw * dw);
  production[std::abs(uv) + std::abs(vw) <= kLeastStress * wall_stress] = std::nan("");
  add("surface_layer/flux_richardson", -turbulent_buoyancy / production);
  const double nu = settings.flow.viscosity;
  const Column stress_x = nu * du - uv, stress_z = nu * dw - vw;
  const Column stress = std::sqrt(stress_x * stress_x + stress_z * stress_z);
  add("surface_layer/obukhov_length",
      -stress * std::sqrt(stress) / (kKarmanOfSurfaceLayer * total_buoyancy), {0, 1});
}

}  // namespace millrace::inline analysis
