// As with the stresses, each budget's terms add up to its rate of change.
#include "analysis/statistics/budget_terms.hpp"
#include "analysis/statistics/budgets.hpp"
#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "case/terms/terms.hpp"

namespace millrace::inline analysis {
namespace {

// What each force that damps the scalar does to its variance.
void add_dampings(const Case& settings, Index number, const WallNormalColumn& variance,
                  NamedTerms& budget) {
  const terms::Terms all(settings);
  for (Index place = 0; const std::string_view name : terms::budget_names(settings)) {
    WallNormalColumn change(0.0, variance.size());
    bool damps = false;
    for (Index j = 0; j < settings.grid.ny(); ++j)
      all.in_plane(place, {settings.grid, j}, [&](const auto& plane) {
        if (!plane.kDampsOnly) return;
        change[j] += 2 * plane.weight(kComponents + static_cast<int>(number)) * variance[j];
        damps = true;
      });
    if (damps) budget.emplace_back(name, change);
    ++place;
  }
}

}  // namespace

void add_scalar_budgets(const Averages& averages, const Case& settings, Index number,
                        std::vector<Quantity>& quantities) {
  using Sums = ScalarBudgetSums<>;
  const auto of = [&](double Sums::*member) {
    return column_of(records_in<Sums>(averages(Statistic::scalar_budgets)),
                     {number, std::ssize(settings.scalars)}, std::mem_fn(member));
  };
  const ScalarSettings& scalar = settings.scalars[number];
  const Spacings d(settings.grid);
  const double diffusivity = scalar.diffusivity(settings.flow),
               sign = averages.symmetry.of_scalar.at(number);
  const Tangential s = with_slopes({of(&Sums::square), of(&Sums::lower_flux_of_square),
                                    of(&Sums::along_x), of(&Sums::along_y), of(&Sums::along_z)},
                                   d, mirrors_of(walls_of(settings), kComponents + number));
  const Budget variance = variance_budget(s, d, diffusivity, of(&Sums::production), {});
  NamedTerms of_variance{{"production", variance[kProduction]},
                         {"dissipation", variance[kDissipation]},
                         {"turbulent_diffusion", variance[kTurbulentDiffusion]},
                         {"molecular_diffusion", variance[kViscousDiffusion]}};
  add_dampings(settings, number, s.square, of_variance);
  if (const auto sources = records_in<SourceSums<>>(averages(Statistic::sources)); !sources.empty())
    of_variance.emplace_back(terms::Forces::kBudget.name,
                             2.0 * column_of(sources, {number, std::ssize(settings.scalars)},
                                             std::mem_fn(&SourceSums<>::product)));
  add_budget(of_variance,
             {.name = group_of(scalar) + "budgets/variance/",
              .dimension = {1, -1, 2, number},
              .mirror = sign * sign},
             quantities);

  const auto of_scalar = [&](double Sums::*lower, double Sums::*upper) {
    return means(from_both_sides(of(lower), of(upper)));
  };
  NamedTerms flux{
      {"production", of_scalar(&Sums::lower_production, &Sums::upper_production)},
      {"turbulent_diffusion", of_scalar(&Sums::lower_advection, &Sums::upper_advection) +
                                  at_centres(on_faces(of(&Sums::v_advection)))},
      {"pressure",
       at_centres((prepended(0, of(&Sums::upper_pressure)) - on_faces(of(&Sums::lower_pressure))) /
                  d.gap)},
      {"molecular", diffusivity * of_scalar(&Sums::lower_diffusion, &Sums::upper_diffusion) +
                        settings.flow.viscosity * at_centres(on_faces(of(&Sums::v_diffusion)))}};
  for_each_force(averages, settings, [&](std::string_view name, const auto& of_force) {
    flux.emplace_back(
        name, at_centres(on_faces(of_force([&](const auto& at) { return at.scalars[number]; }))));
  });
  add_budget(flux,
             {.name = group_of(scalar) + "budgets/flux_y/",
              .dimension = {2, -1, 1, number},
              .mirror = -sign},
             quantities);
}

}  // namespace millrace::inline analysis
