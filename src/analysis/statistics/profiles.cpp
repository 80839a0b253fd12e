#include "analysis/statistics/profiles.hpp"

#include <cmath>

#include "analysis/statistics/budgets.hpp"
#include "analysis/statistics/column.hpp"
#include "analysis/statistics/spectra.hpp"

namespace millrace::inline analysis {
namespace {

// Below this share of the mean's square, the higher moments are lost in the mean's rounding.
constexpr double kLeastRelativeVariance = 1e-6;

// At the cell centres.
struct Moments {
  Column mean, variance, skewness, flatness;
};

// For v, from its faces. A ratio has no value on a wall, so a wall's cell takes its other face's.
Column ratio_at_centres(const Column& lower_faces) {
  Column faces = appended(lower_faces, lower_faces[lower_faces.size() - 1]);
  faces[0] = faces[1];
  return means(faces);
}

// About the time mean. Each is formed where the variable lives, and only then averaged.
Moments moments_of(const std::vector<MomentSample>& samples, Variable variable) {
  const auto of = [&](double Powers<>::*power) {
    return column_of(samples, [&](const MomentSample& at) {
      const Powers<> stored = std::array{at.u, at.v, at.w, at.p}[index_of(variable)];
      return (variable == Variable::p ? stored : central(stored)).*power;
    });
  };
  const Column mean = of(&Powers<>::first);
  // Rounding can leave a steady flow's variance just below zero.
  const Column variance = of(&Powers<>::second).apply([](double x) { return std::max(x, 0.0); });
  Column divisor = variance;
  divisor[divisor <= kLeastRelativeVariance * mean * mean] = std::nan("");
  const Column skewness = of(&Powers<>::third) / (divisor * std::sqrt(divisor));
  const Column flatness = of(&Powers<>::fourth) / (divisor * divisor);
  if (variable != Variable::v) return {mean, variance, skewness, flatness};
  return {means(appended(mean, 0)), means(appended(variance, 0)), ratio_at_centres(skewness),
          ratio_at_centres(flatness)};
}

void add_spectra(const Averages& averages, const Case& settings,
                 std::vector<Quantity>& quantities) {
  const SpectrumShape shape(settings.grid);
  const std::vector<Index> planes = spectra_planes(settings);
  std::vector<double> energies = averages.spectra;
  const auto at = [&](Index place) { return std::span(energies).subspan(place * shape.size()); };
  for (Index place = 0; place < std::ssize(planes); ++place) {
    const MomentSample& moments = averages.moments[planes[place]];
    shape.remove_mean(at(place), Variable::u, moments.u.first);
    shape.remove_mean(at(place), Variable::w, moments.w.first);
  }
  for (const char axis : {'x', 'z'})
    for (const Variable variable : kVariables) {
      Quantity spectrum{fmt::format("spectra/{0}/{1}{1}", axis, name_of(variable)),
                        {variable == Variable::p ? 4 : 2, 0}};
      for (Index place = 0; place < std::ssize(planes); ++place) {
        const auto modes = axis == 'x'
                               ? at(place).subspan(shape.first_in_x(variable), shape.x_modes)
                               : at(place).subspan(shape.first_in_z(variable), shape.z_modes);
        spectrum.values.insert(spectrum.values.end(), modes.begin(), modes.end());
      }
      quantities.push_back(std::move(spectrum));
    }
}

}  // namespace

std::vector<Quantity> quantities_of(const Averages& averages, const Case& settings) {
  std::vector<Quantity> quantities;
  const auto add = [&](const std::string& name, Dimension dimension, const Column& values) {
    quantities.push_back({name, dimension, {std::begin(values), std::end(values)}});
  };
  const Spacings d(settings.grid);
  std::array<Moments, kVariableCount> moments;
  for (const Variable variable : kVariables)
    moments[index_of(variable)] = moments_of(averages.moments, variable);
  const auto& [u, v, w, p] = moments;
  const Column uv =
      means(appended(column_of(averages.moments, [](const MomentSample& at) { return at.uv; }), 0));

  add("u_mean", {1, 0}, u.mean);
  add("uu", {2, 0}, u.variance);
  add("vv", {2, 0}, v.variance);
  add("ww", {2, 0}, w.variance);
  add("uv", {2, 0}, uv);

  const Column viscous = settings.flow.viscosity * means(d.slope_on_faces(u.mean, -1));
  add("stress/viscous", {2, 0}, viscous);
  add("stress/total", {2, 0}, viscous - uv);

  add("moments/w_mean", {1, 0}, w.mean);
  add("moments/p_mean", {2, 0}, p.mean - (p.mean * d.dy).sum() / 2);
  add("moments/pp", {4, 0}, p.variance);
  for (const Variable variable : kVariables) {
    const Moments& of = moments[index_of(variable)];
    add(fmt::format("skewness/{}", name_of(variable)), {}, of.skewness);
    add(fmt::format("flatness/{}", name_of(variable)), {}, of.flatness);
  }
  if (!averages.budgets.empty()) add_budget_quantities(averages.budgets, settings, quantities);
  add_spectra(averages, settings, quantities);
  return quantities;
}

double wall_stress_of(const std::vector<double>& u_mean, const Case& settings) {
  const Grid& grid = settings.grid;
  return settings.flow.viscosity *
         (u_mean.front() / grid.dy(0) + u_mean.back() / grid.dy(grid.ny() - 1));
}

}  // namespace millrace::inline analysis
