// Each budget is formed where its stress lives, and then averaged to the centres. Its terms are an
// exact rearrangement of the discrete equations, so their sum is the stress's rate of change.
#include "analysis/statistics/budgets.hpp"

#include <functional>

#include "analysis/statistics/column.hpp"
#include "analysis/statistics/walls.hpp"

// A member of BudgetSums, at every height.
#define PLANES(member) column_of(samples_, [](const BudgetSample& at) { return at.plane.member; })

namespace millrace::inline analysis {
namespace {

enum Term {
  kProduction,
  kDissipation,  // with its sign
  kPressureStrain,
  kPressureDiffusion,
  kTurbulentDiffusion,
  kViscousDiffusion,
  kTerms
};
constexpr std::array<const char*, kTerms> kTermNames{"production",          "dissipation",
                                                     "pressure_strain",     "pressure_diffusion",
                                                     "turbulent_diffusion", "viscous_diffusion"};
using Budget = std::array<WallNormalColumn, kTerms>;

// Of u or w, about the plane's mean.
struct Tangential {
  WallNormalColumn square, flux_of_square;     // at the centres; on the faces
  WallNormalColumn along_x, along_y, along_z;  // mean squared derivatives; that in y on the faces
};

// A quantity on the faces, given for each plane's lower face. It vanishes at the upper wall.
WallNormalColumn on_faces(const WallNormalColumn& lower) { return appended(lower, 0); }

// The mean of what the planes on either side give for each face.
WallNormalColumn from_both_sides(const WallNormalColumn& lower, const WallNormalColumn& upper) {
  return zero_at_walls((appended(lower, 0) + prepended(0, upper)) / 2.0);
}

class Budgets {
 public:
  Budgets(std::span<const BudgetSample> samples, const Case& settings)
      : samples_(samples),
        nu_(settings.flow.viscosity),
        sign_above_(mirror_sign_above(settings)),
        d_(settings.grid) {}

  Budget uu() const {
    return tangential_budget(u_, column_of(samples_, std::mem_fn(&BudgetSample::uu_production)),
                             PLANES(p.du_along_x) / d_.dx);
  }
  Budget ww() const {
    return tangential_budget(w_, column_of(samples_, std::mem_fn(&BudgetSample::ww_production)),
                             PLANES(p.dw_along_z) / d_.dz);
  }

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
    budget[kPressureDiffusion] = means(-d_.slope_on_faces(pu, -1, sign_above_));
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
  static WallNormalColumn at_centres(const WallNormalColumn& faces) {
    return means(zero_at_walls(faces));
  }

  WallNormalColumn face_diffusion(const WallNormalColumn& faces) const {
    return nu_ * d_.slope_on_faces(d_.slope_at_centres(faces));
  }

  Tangential tangential(TangentialSums<> BudgetSums::*a) const {
    const auto of = [&](double TangentialSums<>::*member) {
      return column_of(samples_, [&](const BudgetSample& at) { return at.plane.*a.*member; });
    };
    const WallNormalColumn square = of(&TangentialSums<>::square);
    const double across_top = (1 - sign_above_) * (1 - sign_above_) * square[square.size() - 1];
    const WallNormalColumn across = appended(of(&TangentialSums<>::along_y), across_top);
    return {square, on_faces(of(&TangentialSums<>::lower_flux_of_square)),
            of(&TangentialSums<>::along_x) / (d_.dx * d_.dx), across / (d_.gap * d_.gap),
            of(&TangentialSums<>::along_z) / (d_.dz * d_.dz)};
  }

  Budget tangential_budget(const Tangential& a, const WallNormalColumn& production,
                           const WallNormalColumn& strain) const {
    Budget budget;
    budget[kProduction] = production;
    budget[kDissipation] = -2 * nu_ * (a.along_x + a.along_z + means(a.along_y));
    budget[kPressureStrain] = 2.0 * strain;
    budget[kPressureDiffusion] = WallNormalColumn(0.0, d_.dy.size());
    budget[kTurbulentDiffusion] = -d_.slope_at_centres(a.flux_of_square);
    // The slope of the square midway between two centres, moved to the face between them.
    const WallNormalColumn face_from_midpoint = -differences(mirrored(d_.dy)) / 4.0;
    const WallNormalColumn slope =
        d_.slope_on_faces(a.square) + 2.0 * face_from_midpoint * a.along_y;
    budget[kViscousDiffusion] = nu_ * d_.slope_at_centres(slope);
    return budget;
  }

  std::span<const BudgetSample> samples_;
  double nu_, sign_above_;
  Spacings d_;
  Tangential u_ = tangential(&BudgetSums::u);
  Tangential w_ = tangential(&BudgetSums::w);
  WallNormalColumn v_along_x_ = on_faces(PLANES(v.along_x) / (d_.dx * d_.dx));
  WallNormalColumn v_along_z_ = on_faces(PLANES(v.along_z) / (d_.dz * d_.dz));
};

}  // namespace

void add_budget_quantities(std::span<const BudgetSample> samples, const Case& settings,
                           std::vector<Quantity>& quantities) {
  const auto add = [&](const std::string& name, Dimension dimension,
                       const WallNormalColumn& values) {
    quantities.push_back({name, dimension, {std::begin(values), std::end(values)}});
  };
  const Budgets budgets(samples, settings);
  for (const auto& [name, values] : budgets.velocity_covariances())
    add("moments/" + name, {2, 0}, values);
  for (const auto& [name, values] : budgets.pressure_covariances())
    add("moments/" + name, {3, 0}, values);
  const auto vorticity = budgets.vorticity_variances();
  for (const int axis : {0, 1, 2})
    add(fmt::format("vorticity/{0}{0}", "xyz"[axis]), {2, -2}, vorticity[axis]);

  const Budget uu = budgets.uu(), vv = budgets.vv(), ww = budgets.ww();
  Budget energy;
  for (int term = 0; term < kTerms; ++term) energy[term] = (uu[term] + vv[term] + ww[term]) / 2.0;
  for (const auto& [name, budget] : std::vector<std::pair<std::string, Budget>>{
           {"k", energy}, {"uu", uu}, {"vv", vv}, {"ww", ww}, {"uv", budgets.uv()}}) {
    WallNormalColumn residual(0.0, samples.size());
    for (int term = 0; term < kTerms; ++term) {
      add(fmt::format("budgets/{}/{}", name, kTermNames[term]), {3, -1}, budget[term]);
      residual += budget[term];
    }
    add(fmt::format("budgets/{}/residual", name), {3, -1}, residual);
  }
}

}  // namespace millrace::inline analysis
