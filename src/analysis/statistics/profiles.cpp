#include "analysis/statistics/profiles.hpp"

#include <cmath>
#include <functional>

#include "analysis/statistics/budgets.hpp"
#include "analysis/statistics/column.hpp"
#include "analysis/statistics/ground_quantities.hpp"
#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/surface_layer.hpp"
#include "analysis/statistics/wall_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "case/relief.hpp"
#include "case/terms/forces.hpp"

namespace millrace::inline analysis {
namespace {

// In place of kLeastRelativeVariance, for powers that were summed about their plane's own mean.
constexpr double kLeastAboutOwnMean = 1e-22;

// At the cell centres.
struct Moments {
  WallNormalColumn mean, variance, skewness, flatness;
};

// For v, from its faces. A ratio has no value on a wall, so a wall's cell takes its other face's.
WallNormalColumn ratio_at_centres(const WallNormalColumn& lower_faces) {
  WallNormalColumn faces = appended(lower_faces, lower_faces[lower_faces.size() - 1]);
  faces[0] = faces[1];
  return means(faces);
}

// A variable's mean over time, and its higher powers about its mean flow.
struct CentralPowers {
  Powers<> powers;
  double square_of_mean;  // what the second power lacks of the whole mean square
};

CentralPowers central_powers(const Averages& averages, Variable variable, Index j) {
  const MomentSample& at = records_in<MomentSample>(averages(Statistic::moments))[j];
  const Powers<> raw = std::array{at.u, at.v, at.w, at.p}[index_of(variable)];
  if (variable == Variable::p) return {raw, raw.first * raw.first};
  const auto planes = records_in<PlaneMomentSample>(averages(Statistic::plane_moments));
  if (planes.empty() || variable == Variable::v) return {central(raw), raw.first * raw.first};
  const Powers<>& own = variable == Variable::u ? planes[j].u : planes[j].w;
  return {{raw.first, own.second, own.third, own.fourth}, raw.second - own.second};
}

// Each is formed where the variable lives, and only then averaged.
Moments moments_of(const Averages& averages, Index ny, Variable variable, double least_variance) {
  std::vector<CentralPowers> heights(ny);
  for (Index j = 0; j < ny; ++j) heights[j] = central_powers(averages, variable, j);
  const std::span<const CentralPowers> rows = heights;
  const auto of = [&](double Powers<>::*power) {
    return column_of(rows, [&](const CentralPowers& at) { return at.powers.*power; });
  };
  const WallNormalColumn mean = of(&Powers<>::first);
  // Rounding can leave a steady flow's variance just below zero.
  const WallNormalColumn variance =
      of(&Powers<>::second).apply([](double x) { return std::max(x, 0.0); });
  WallNormalColumn divisor = variance;
  divisor[divisor <=
          least_variance * column_of(rows, std::mem_fn(&CentralPowers::square_of_mean))] =
      std::nan("");
  const WallNormalColumn skewness = of(&Powers<>::third) / (divisor * std::sqrt(divisor));
  const WallNormalColumn flatness = of(&Powers<>::fourth) / (divisor * divisor);
  if (variable != Variable::v) return {mean, variance, skewness, flatness};
  const std::vector<double>& blown = averages(Statistic::blowing);
  return {means(appended(mean, 0)), means(appended(variance, blown.empty() ? 0 : blown.back())),
          ratio_at_centres(skewness), ratio_at_centres(flatness)};
}

void add_spectra(const Averages& averages, const Case& settings,
                 std::vector<Quantity>& quantities) {
  const SpectrumShape shape(settings.grid);
  const std::vector<Index> planes = spectra_planes(settings);
  std::vector<double> energies = averages(Statistic::spectra);
  const auto at = [&](Index place) { return std::span(energies).subspan(place * shape.size()); };
  for (Index place = 0; place < std::ssize(planes); ++place)
    for (const Variable variable : {Variable::u, Variable::w})
      shape.remove_square(at(place), index_of(variable),
                          central_powers(averages, variable, planes[place]).square_of_mean);
  for (const Along axis : kAlongWalls) {
    for (const Variable variable : kVariables) {
      Quantity& spectrum = quantities.emplace_back(spectrum_of(
          energies, kVariableCount, index_of(variable), axis, Abscissa::spectra_y, settings.grid));
      spectrum.name = fmt::format("spectra/{0}/{1}{1}", name_of(axis), name_of(variable));
      spectrum.dimension = {variable == Variable::p ? 4 : 2, 0};
    }
    for (Index n = 0; n < std::ssize(settings.scalars); ++n) {
      Quantity& spectrum = quantities.emplace_back(
          spectrum_of(averages(Statistic::scalar_spectra), std::ssize(settings.scalars), n, axis,
                      Abscissa::spectra_y, settings.grid));
      spectrum.name = fmt::format("{}spectra/{}", group_of(settings.scalars[n]), name_of(axis));
      spectrum.dimension = {0, 0, 2, n};
    }
  }
}

WallNormalColumn between_faces(const std::vector<double>& faces) {
  return means(WallNormalColumn(faces.data(), faces.size()));
}

ShearStresses shear_stresses_of(const Averages& averages, const Case& settings) {
  std::vector<MeanMomentum> rows;
  for (const MomentSample& at : records_in<MomentSample>(averages(Statistic::moments))) {
    const auto [lower, upper, unheld] = averages.held_forces(std::ssize(rows));
    rows.push_back({{at.u.first, at.w.first}, {at.uv, 0}, {lower.x + upper.x, 0}, {unheld.x, 0}});
  }
  return shear_stresses(rows, settings, 0);
}

}  // namespace

HeldForces Averages::held_forces(Index j) const {
  HeldForces stored{};
  for (const terms::Holder holder : terms::kHolders)
    if (const auto rows = records_in<DragSums<>>((*this)(kHeldForces.at(holder))); !rows.empty())
      stored.at(holder) = rows[j];
  return regime.old_drags.sorted(j, stored);
}

Quantity spectrum_of(std::span<const double> rows, Index spectra, Index spectrum, Along axis,
                     Abscissa heights, const Grid& grid) {
  const SpectrumShape shape(grid);
  Quantity quantity{.abscissae = {heights, axis == Along::x ? Abscissa::kx : Abscissa::kz}};
  for (; !rows.empty(); rows = rows.subspan(shape.size(spectra))) {
    const auto modes = rows.subspan(shape.first(spectrum, axis), modes_of(cells_along(grid, axis)));
    quantity.values.insert(quantity.values.end(), modes.begin(), modes.end());
  }
  return quantity;
}

std::vector<Quantity> quantities_of(const Averages& averages, const Case& given) {
  const Case settings = with_walls_shifted(given, averages.wall_shifts);
  std::vector<Quantity> quantities;
  const auto add = [&](const std::string& name, Dimension dimension, const WallNormalColumn& values,
                       double mirror = 1) {
    quantities.push_back({name, dimension, {std::begin(values), std::end(values)}});
    quantities.back().mirror = mirror;
  };
  const Spacings d(settings.grid);
  const auto samples = records_in<MomentSample>(averages(Statistic::moments));
  std::array<Moments, kVariableCount> moments;
  for (const Variable variable : kVariables)
    moments[index_of(variable)] =
        moments_of(averages, settings.grid.ny(), variable,
                   variable == Variable::p && is_buoyant(settings) ? kLeastAboutOwnMean
                                                                   : kLeastRelativeVariance);
  const auto& [u, v, w, p] = moments;
  const WallNormalColumn uv =
      means(appended(column_of(samples, [](const MomentSample& at) { return at.uv; }), 0));

  add("u_mean", {1, 0}, u.mean);
  add("uu", {2, 0}, u.variance);
  add("vv", {2, 0}, v.variance);
  add("ww", {2, 0}, w.variance);
  add("uv", {2, 0}, uv, kOdd);

  const ShearStresses stress = shear_stresses_of(averages, settings);
  add("stress/viscous", {2, 0}, between_faces(stress.viscous), kOdd);
  if (terms::traits_of(settings).pulls_wall || averages.regime.old_drags.has_any())
    add(relief_of(settings).exists() ? "stress/surface" : "stress/canopy", {2, 0},
        between_faces(stress.canopy));
  if (terms::traits_of(settings).is_local)
    add(terms::Forces::acts(settings) ? "stress/forces" : "stress/turbines", {2, 0},
        between_faces(stress.turbines));
  // Since that is counted from the top, it does not fold.
  const bool turns = settings.flow.rotation[kV] != 0;
  if (turns) add("stress/coriolis", {2, 0}, between_faces(stress.coriolis), 0);
  add("stress/total", {2, 0}, between_faces(stress.total), turns ? 0 : kOdd);

  if (has_skewed_stress(settings) || mean_wall_velocity(given) != InPlane{} ||
      drives_of(given).walls[0]) {
    WallNormalColumn speed(u.mean.size()), veer(u.mean.size());
    for (Index j = 0; j < settings.grid.ny(); ++j) {
      const InPlane wind = less(averages.steady_velocity(j), settings.walls.bottom_velocity);
      speed[j] = norm(wind);
      veer[j] = veer_of(wind, settings);
    }
    add("moments/speed", {1, 0}, speed);
    add("moments/veer", {}, veer);
    quantities.back().is_angle = true;
  }
  if (!averages.regime.is_sheared) add("moments/uu_plus_ww", {2, 0}, u.variance + w.variance);
  add("moments/w_mean", {1, 0}, w.mean);
  add("moments/p_mean", {2, 0}, p.mean - (p.mean * d.dy).sum() / height_of(settings.grid),
      is_buoyant(settings) ? 0 : 1);
  add("moments/pp", {4, 0}, p.variance);
  for (const Variable variable : kVariables) {
    const Moments& of = moments[index_of(variable)];
    add(fmt::format("skewness/{}", name_of(variable)), {}, of.skewness,
        variable == Variable::v ? kOdd : 1);
    add(fmt::format("flatness/{}", name_of(variable)), {}, of.flatness);
  }
  if (!averages(Statistic::budgets).empty()) add_budget_quantities(averages, settings, quantities);
  const auto quadrants = records_in<QuadrantSums<>>(averages(Statistic::quadrants));
  for (int n = 0; n < 4 && !quadrants.empty(); ++n) {
    const WallNormalColumn part = column_of(quadrants, [n](const auto& at) { return at.uv[n]; });
    const WallNormalColumn share =
        column_of(quadrants, [n](const auto& at) { return at.share[n]; });
    add(fmt::format("quadrants/uv_{}", n + 1), {2, 0}, means(appended(part, 0)), kOdd);
    add(fmt::format("quadrants/share_{}", n + 1), {}, ratio_at_centres(share));
  }
  add_wall_quantities(averages, settings, quantities);
  add_scalar_quantities(averages, settings, quantities);
  add_surface_layer_quantities(averages, settings, quantities);
  add_spectra(averages, settings, quantities);
  add_ground_quantities(averages, settings, quantities);
  if (averages.symmetry.folds) add_folded(settings, quantities);
  return quantities;
}

}  // namespace millrace::inline analysis
