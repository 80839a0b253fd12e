#include "analysis/statistics/profiles.hpp"

#include <cmath>

#include "analysis/statistics/budgets.hpp"
#include "analysis/statistics/column.hpp"
#include "analysis/statistics/spectra.hpp"

namespace millrace::inline analysis {
namespace {

// Below this share of the mean's square, the higher moments are lost in the mean's rounding.
constexpr double kLeastRelativeVariance = 1e-6;

// About the time mean, at the cell centres.
Powers<Column> central_moments(const std::vector<MomentSample>& samples, Variable variable) {
  const auto of = [&](double Powers<>::*power) {
    const Column values = column_of(samples, [&](const MomentSample& at) {
      const Powers<> stored = std::array{at.u, at.v, at.w, at.p}[index_of(variable)];
      return (variable == Variable::p ? stored : central(stored)).*power;
    });
    return variable == Variable::v ? means(appended(values, 0)) : values;
  };
  // Rounding can leave a steady flow's variance just below zero.
  const Column variance = of(&Powers<>::second).apply([](double x) { return std::max(x, 0.0); });
  return {of(&Powers<>::first), variance, of(&Powers<>::third), of(&Powers<>::fourth)};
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
  std::array<Powers<Column>, kVariableCount> moments;
  for (const Variable variable : kVariables)
    moments[index_of(variable)] = central_moments(averages.moments, variable);
  const auto& [u, v, w, p] = moments;
  const Column uv =
      means(appended(column_of(averages.moments, [](const MomentSample& at) { return at.uv; }), 0));

  add("u_mean", {1, 0}, u.first);
  add("uu", {2, 0}, u.second);
  add("vv", {2, 0}, v.second);
  add("ww", {2, 0}, w.second);
  add("uv", {2, 0}, uv);

  const Column viscous = settings.flow.viscosity * means(d.slope_on_faces(u.first, -1));
  add("stress/viscous", {2, 0}, viscous);
  add("stress/total", {2, 0}, viscous - uv);

  add("moments/w_mean", {1, 0}, w.first);
  add("moments/p_mean", {2, 0}, p.first - (p.first * d.dy).sum() / 2);
  add("moments/pp", {4, 0}, p.second);
  for (const Variable variable : kVariables) {
    const Powers<Column>& of = moments[index_of(variable)];
    Column variance = of.second;
    variance[variance <= kLeastRelativeVariance * of.first * of.first] = std::nan("");
    add(fmt::format("skewness/{}", name_of(variable)), {},
        of.third / (variance * std::sqrt(variance)));
    add(fmt::format("flatness/{}", name_of(variable)), {}, of.fourth / (variance * variance));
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
