#include "analysis/statistics/sample.hpp"

#include "physics/fields.hpp"

namespace millrace::inline analysis {
namespace {

template <class Sums>
void divide_by_cells(Sums& sums, const Grid& grid) {
  for (double& sum : values_of_one(sums)) sum /= static_cast<double>(grid.nx * grid.nz);
}

double rise(const TangentialSums<>& a) { return a.mean_above - a.mean; }
double fall(const TangentialSums<>& a) { return a.mean - a.mean_below; }

// v and every difference along x or z have no mean, so their products need no correction.
void centre(TangentialSums<>& a) {
  a.square -= a.mean * a.mean;
  a.along_y -= fall(a) * fall(a);
  a.lower_flux_of_square -= a.mean * a.lower_flux_below + a.mean_below * a.lower_flux;
}

double production(const TangentialSums<>& a, double dy) {
  return -(a.upper_flux * rise(a) + a.lower_flux * fall(a)) / dy;
}

void add_profile(ProfilesAround profiles, int component, TangentialSums<>& a) {
  a.mean_below += profiles[0][component];
  a.mean += profiles[1][component];
  a.mean_above += profiles[2][component];
}

}  // namespace

Powers<> shifted(const Powers<>& a, double shift) {
  return {
      a.first + shift, a.second + shift * (2 * a.first + shift),
      a.third + shift * (3 * a.second + shift * (3 * a.first + shift)),
      a.fourth + shift * (4 * a.third + shift * (6 * a.second + shift * (4 * a.first + shift)))};
}

// Not by `shifted`, whose rounding would change what stored jobs export.
Powers<> central(const Powers<>& raw) {
  const double mean = raw.first;
  const double square = mean * mean;
  return {mean, raw.second - square, raw.third - 3 * mean * raw.second + 2 * mean * square,
          raw.fourth - 4 * mean * raw.third + 6 * square * raw.second - 3 * square * square};
}

MomentSample moment_sample(MomentSums<> sums, const PlaneMeans& profiles, const Case& settings) {
  divide_by_cells(sums, settings.grid);
  sums.u = shifted(sums.u, profiles[kU] + settings.flow.frame_velocity);
  sums.w = shifted(sums.w, profiles[kW]);
  sums.p = central(sums.p);
  sums.p.first += profiles[index_of(Variable::p)];
  return sums;
}

QuadrantSums<> quadrant_sample(QuadrantSums<> sums, const Grid& grid) {
  divide_by_cells(sums, grid);
  return sums;
}

ScalarMomentSums<> scalar_sample(ScalarMomentSums<> means) {
  means.s = central(means.s);
  means.u_flux -= means.u * means.s.first;
  means.w_flux -= means.w * means.s.first;
  return means;
}

BudgetSample budget_sample(BudgetSums sums, ProfilesAround profiles, const Grid& grid, Index j) {
  divide_by_cells(sums, grid);
  auto& [u, w, v, p, shear] = sums;
  centre(u);
  centre(w);
  v.uw -= u.mean * w.mean;
  p.u_below -= p.mean * u.mean_below;
  p.u -= p.mean * u.mean;
  p.u_above -= p.mean * u.mean_above;
  p.w -= p.mean * w.mean;
  shear.u_v_advection -= (u.mean + u.mean_below) / 2 * shear.v_advection;
  add_profile(profiles, kU, u);
  add_profile(profiles, kW, w);
  p.mean += profiles[1][index_of(Variable::p)];
  const double dy = grid.dy(j);
  return {sums, production(u, dy), production(w, dy),
          -(shear.lower_upper * rise(u) + shear.lower_lower * fall(u)) / (2 * dy),
          -(shear.upper_upper * rise(u) + shear.lower_upper * fall(u)) / (2 * dy)};
}

}  // namespace millrace::inline analysis
