// Each budget is formed where its stress lives, and then averaged to the centres. Its terms are an
// exact rearrangement of the discrete equations, so their sum is the stress's rate of change.
#include "analysis/statistics/budgets.hpp"

#include <functional>

#include "analysis/statistics/budget_terms.hpp"
#include "analysis/statistics/walls.hpp"

// A member of BudgetSums, at every height.
#define PLANES(member) column_of(samples_, [](const BudgetSample& at) { return at.plane.member; })

namespace millrace::inline analysis {
namespace {

class Budgets {
 public:
  Budgets(const Averages& averages, const Case& settings)
      : samples_(records_in<BudgetSample>(averages(Statistic::budgets))),
        waves_(records_in<WallWaveSums<>>(averages(Statistic::travelling_wave))),
        nu_(settings.flow.viscosity),
        walls_(walls_of(settings)),
        d_(settings.grid) {}

  Budget uu() const {
    return variance_budget(u_, d_, nu_,
                           column_of(samples_, std::mem_fn(&BudgetSample::uu_production)),
                           PLANES(p.du_along_x) / d_.dx);
  }
  Budget ww() const {
    return variance_budget(w_, d_, nu_,
                           column_of(samples_, std::mem_fn(&BudgetSample::ww_production)),
                           PLANES(p.dw_along_z) / d_.dz);
  }
  const WallNormalColumn& ww_about_planes() const { return w_.square; }

  Budget vv() const {
    const WallNormalColumn p_lower = PLANES(p.v_lower), p_upper = PLANES(p.v_upper);
    const WallNormalColumn pressure = -2.0 * (on_faces(p_lower) - prepended(0, p_upper)) / d_.gap;
    const WallNormalColumn along_y = 2.0 * means(mirrored(PLANES(v.along_y) / d_.dy)) / d_.gap;
    Budget budget;
    budget[kProduction] = WallNormalColumn(0.0, d_.dy.size());
    budget[kDissipation] = at_centres(-nu_ * (2.0 * (v_along_x_ + v_along_z_) + along_y));
    // Taken at the centres, so that the three normal strains cancel exactly.
    budget[kPressureStrain] = 2.0 * (p_upper - p_lower) / d_.dy;
    budget[kPressureDiffusion] = at_centres(pressure) - budget[kPressureStrain];
    budget[kTurbulentDiffusion] = at_centres(-d_.slope_on_faces(PLANES(v.flux_of_square)));
    budget[kViscousDiffusion] = at_centres(face_diffusion(on_faces(PLANES(v.square))));
    return budget;
  }

  Budget uv() const {
    const WallNormalColumn production =
        from_both_sides(column_of(samples_, std::mem_fn(&BudgetSample::lower_uv_production)),
                        column_of(samples_, std::mem_fn(&BudgetSample::upper_uv_production)));
    const WallNormalColumn advection =
        from_both_sides(PLANES(shear.lower_u_advection), PLANES(shear.upper_u_advection)) +
        on_faces(PLANES(shear.u_v_advection));
    const WallNormalColumn viscous =
        nu_ * (from_both_sides(PLANES(shear.lower_u_diffusion), PLANES(shear.upper_u_diffusion)) +
               on_faces(PLANES(shear.u_v_diffusion)));
    const WallNormalColumn pu = PLANES(p.u);
    const WallNormalColumn pressure =
        from_both_sides(PLANES(p.dv_lower_along_x), PLANES(p.dv_upper_along_x)) / d_.dx -
        from_both_sides(pu + PLANES(p.u_below), -(pu + PLANES(p.u_above))) / d_.gap;
    const WallNormalColumn stress =
        on_faces((PLANES(u.lower_flux) + PLANES(u.lower_flux_below)) / 2.0);

    Budget budget;
    budget[kProduction] = means(production);
    budget[kTurbulentDiffusion] = means(advection - production);
    budget[kViscousDiffusion] = at_centres(face_diffusion(stress));
    budget[kDissipation] = means(viscous) - budget[kViscousDiffusion];
    budget[kPressureDiffusion] =
        means(-d_.slope_on_faces(pu, walls_[0].ghosts[kU].mirror, walls_[1].ghosts[kU].mirror));
    budget[kPressureStrain] = means(pressure) - budget[kPressureDiffusion];
    return budget;
  }

  std::array<WallNormalColumn, 3> vorticity_variances() const {
    return {means(w_.along_y + v_along_z_ - 2 / d_.dz * on_faces(PLANES(v.cross_x)) / d_.gap),
            u_.along_z + w_.along_x - 2 / (d_.dx * d_.dz) * PLANES(v.cross_y),
            means(u_.along_y + v_along_x_ - 2 / d_.dx * on_faces(PLANES(v.cross_z)) / d_.gap)};
  }

  std::vector<std::pair<std::string, WallNormalColumn>> velocity_covariances() const {
    return {{"uw", PLANES(v.uw)}, {"vw", means(on_faces(PLANES(v.vw)))}};
  }
  std::vector<std::pair<std::string, WallNormalColumn>> pressure_covariances() const {
    return {{"up", PLANES(p.u)},
            {"vp", (PLANES(p.v_lower) + PLANES(p.v_upper)) / 2.0},
            {"wp", PLANES(p.w)}};
  }

 private:
  WallNormalColumn face_diffusion(const WallNormalColumn& faces) const {
    return nu_ * d_.slope_on_faces(d_.slope_at_centres(faces));
  }

  Tangential tangential(TangentialSums<> BudgetSums::*a, int component,
                        std::span<const WallWaveSums<>> waves) const {
    const auto of = [&](double TangentialSums<>::*member) {
      return column_of(samples_, [&](const BudgetSample& at) { return at.plane.*a.*member; });
    };
    using Sums = TangentialSums<>;
    return with_slopes({of(&Sums::square), of(&Sums::lower_flux_of_square), of(&Sums::along_x),
                        of(&Sums::along_y), of(&Sums::along_z)},
                       d_, mirrors_of(walls_, component), waves);
  }

  std::span<const BudgetSample> samples_;
  std::span<const WallWaveSums<>> waves_;
  double nu_;
  Walls walls_;
  Spacings d_;
  Tangential u_ = tangential(&BudgetSums::u, kU, {});
  Tangential w_ = tangential(&BudgetSums::w, kW, waves_);
  WallNormalColumn v_along_x_ = on_faces(PLANES(v.along_x) / (d_.dx * d_.dx));
  WallNormalColumn v_along_z_ = on_faces(PLANES(v.along_z) / (d_.dz * d_.dz));
};

}  // namespace

void add_budget_quantities(const Averages& averages, const Case& settings,
                           std::vector<Quantity>& quantities) {
  const auto add = [&](const std::string& name, Dimension dimension,
                       const WallNormalColumn& values) {
    quantities.push_back({name, dimension, {std::begin(values), std::end(values)}});
    if (name.starts_with("moments/v")) quantities.back().mirror = kOdd;
  };
  const Budgets budgets(averages, settings);
  for (const auto& [name, values] : budgets.velocity_covariances())
    add("moments/" + name, {2, 0}, values);
  for (const auto& [name, values] : budgets.pressure_covariances())
    add("moments/" + name, {3, 0}, values);
  if (settings.walls.oscillation) add("moments/ww_about_planes", {2, 0}, budgets.ww_about_planes());
  const auto vorticity = budgets.vorticity_variances();
  for (const int axis : {0, 1, 2})
    add(fmt::format("vorticity/{0}{0}", "xyz"[axis]), {2, -2}, vorticity[axis]);

  NamedTerms uu = named(budgets.uu()), vv = named(budgets.vv()), ww = named(budgets.ww());
  NamedTerms uv = named(budgets.uv()), energy;
  for_each_force(averages, settings, [&](std::string_view name, const auto& of) {
    using Sums = ForceSums<>;
    uu.emplace_back(name, 2.0 * of(&Sums::u));
    vv.emplace_back(name, 2.0 * at_centres(on_faces(of(&Sums::v))));
    ww.emplace_back(name, 2.0 * of(&Sums::w));
    uv.emplace_back(name, at_centres(from_both_sides(of(&Sums::lower_u), of(&Sums::upper_u)) +
                                     on_faces(of(&Sums::u_at_v))));
  });
  for (std::size_t term = 0; term < uu.size(); ++term)
    energy.emplace_back(uu[term].first,
                        (uu[term].second + vv[term].second + ww[term].second) / 2.0);
  for (const auto& [name, terms] : std::vector<std::pair<std::string, NamedTerms>>{
           {"k", energy}, {"uu", uu}, {"vv", vv}, {"ww", ww}, {"uv", uv}})
    add_budget(
        terms,
        {.name = "budgets/" + name + "/", .dimension = {3, -1}, .mirror = name == "uv" ? kOdd : 1},
        quantities);
  for (Index number = 0; number < std::ssize(settings.scalars); ++number)
    add_scalar_budgets(averages, settings, number, quantities);
}

}  // namespace millrace::inline analysis
