#include "analysis/statistics/profiles.hpp"

#include <cmath>

#include "analysis/statistics/budgets.hpp"
#include "analysis/statistics/column.hpp"
#include "analysis/statistics/spectra.hpp"
#include "analysis/statistics/walls.hpp"

namespace millrace::inline analysis {
namespace {

// Below this share of the mean's square, the higher moments are lost in the mean's rounding.
constexpr double kLeastRelativeVariance = 1e-6;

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

// About the time mean. Each is formed where the variable lives, and only then averaged.
Moments moments_of(std::span<const MomentSample> samples, Variable variable) {
  const auto of = [&](double Powers<>::*power) {
    return column_of(samples, [&](const MomentSample& at) {
      const Powers<> stored = std::array{at.u, at.v, at.w, at.p}[index_of(variable)];
      return (variable == Variable::p ? stored : central(stored)).*power;
    });
  };
  const WallNormalColumn mean = of(&Powers<>::first);
  // Rounding can leave a steady flow's variance just below zero.
  const WallNormalColumn variance =
      of(&Powers<>::second).apply([](double x) { return std::max(x, 0.0); });
  WallNormalColumn divisor = variance;
  divisor[divisor <= kLeastRelativeVariance * mean * mean] = std::nan("");
  const WallNormalColumn skewness = of(&Powers<>::third) / (divisor * std::sqrt(divisor));
  const WallNormalColumn flatness = of(&Powers<>::fourth) / (divisor * divisor);
  if (variable != Variable::v) return {mean, variance, skewness, flatness};
  return {means(appended(mean, 0)), means(appended(variance, 0)), ratio_at_centres(skewness),
          ratio_at_centres(flatness)};
}

void add_spectra(const Averages& averages, const Case& settings,
                 std::vector<Quantity>& quantities) {
  const SpectrumShape shape(settings.grid);
  const std::vector<Index> planes = spectra_planes(settings);
  std::vector<double> energies = averages(Statistic::spectra);
  const auto at = [&](Index place) { return std::span(energies).subspan(place * shape.size()); };
  for (Index place = 0; place < std::ssize(planes); ++place) {
    const auto& moments = records_in<MomentSample>(averages(Statistic::moments))[planes[place]];
    shape.remove_mean(at(place), Variable::u, moments.u.first);
    shape.remove_mean(at(place), Variable::w, moments.w.first);
  }
  for (const Along axis : kAlongWalls)
    for (const Variable variable : kVariables) {
      Quantity spectrum{fmt::format("spectra/{0}/{1}{1}", name_of(axis), name_of(variable)),
                        {variable == Variable::p ? 4 : 2, 0},
                        {},
                        {Abscissa::spectra_y, axis == Along::x ? Abscissa::kx : Abscissa::kz}};
      for (Index place = 0; place < std::ssize(planes); ++place) {
        const auto modes = at(place).subspan(shape.first(index_of(variable), axis),
                                             modes_of(cells_along(settings.grid, axis)));
        spectrum.values.insert(spectrum.values.end(), modes.begin(), modes.end());
      }
      quantities.push_back(std::move(spectrum));
    }
}

}  // namespace

std::vector<Quantity> quantities_of(const Averages& averages, const Case& settings) {
  std::vector<Quantity> quantities;
  const auto add = [&](const std::string& name, Dimension dimension,
                       const WallNormalColumn& values) {
    quantities.push_back({name, dimension, {std::begin(values), std::end(values)}});
  };
  const Spacings d(settings.grid);
  const auto samples = records_in<MomentSample>(averages(Statistic::moments));
  std::array<Moments, kVariableCount> moments;
  for (const Variable variable : kVariables)
    moments[index_of(variable)] = moments_of(samples, variable);
  const auto& [u, v, w, p] = moments;
  const WallNormalColumn uv =
      means(appended(column_of(samples, [](const MomentSample& at) { return at.uv; }), 0));

  add("u_mean", {1, 0}, u.mean);
  add("uu", {2, 0}, u.variance);
  add("vv", {2, 0}, v.variance);
  add("ww", {2, 0}, w.variance);
  add("uv", {2, 0}, uv);

  const std::vector<double> on_faces =
      viscous_stress_on_faces({std::begin(u.mean), std::end(u.mean)}, settings);
  const WallNormalColumn viscous = means(WallNormalColumn(on_faces.data(), on_faces.size()));
  add("stress/viscous", {2, 0}, viscous);
  add("stress/total", {2, 0}, viscous - uv);

  add("moments/w_mean", {1, 0}, w.mean);
  add("moments/p_mean", {2, 0}, p.mean - (p.mean * d.dy).sum() / height_of(settings.grid));
  add("moments/pp", {4, 0}, p.variance);
  for (const Variable variable : kVariables) {
    const Moments& of = moments[index_of(variable)];
    add(fmt::format("skewness/{}", name_of(variable)), {}, of.skewness);
    add(fmt::format("flatness/{}", name_of(variable)), {}, of.flatness);
  }
  if (const auto& rows = averages(Statistic::budgets); !rows.empty())
    add_budget_quantities(records_in<BudgetSample>(rows), settings, quantities);
  const auto quadrants = records_in<QuadrantSums<>>(averages(Statistic::quadrants));
  for (int n = 0; n < 4 && !quadrants.empty(); ++n) {
    const WallNormalColumn part = column_of(quadrants, [n](const auto& at) { return at.uv[n]; });
    const WallNormalColumn share =
        column_of(quadrants, [n](const auto& at) { return at.share[n]; });
    add(fmt::format("quadrants/uv_{}", n + 1), {2, 0}, means(appended(part, 0)));
    add(fmt::format("quadrants/share_{}", n + 1), {}, ratio_at_centres(share));
  }
  add_spectra(averages, settings, quantities);
  add_folded(settings, quantities);
  return quantities;
}

}  // namespace millrace::inline analysis
