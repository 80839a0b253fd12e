// What one instant contributes to the time averages at one height.
#pragma once

#include "analysis/statistics/flow_sums.hpp"

namespace millrace::inline analysis {

// Means over the plane. The higher powers of p are about its mean over the plane, since its
// constant changes from step to step.
using MomentSample = MomentSums<>;

// About the plane's means at that instant.
struct PlaneMomentSample {
  Powers<> u, w;
};

// Covariances about the plane's means at that instant, so that the budgets close at every instant,
// and averaging them is linear.
struct BudgetSample {
  BudgetSums plane;
  double uu_production, ww_production;
  // V on each face times the rate at which v advects the mean of u in this plane.
  double lower_uv_production, upper_uv_production;
};

// The fields' profiles at the planes j - 1, j and j + 1.
using ProfilesAround = std::span<const PlaneMeans, 3>;

// These take sums over the whole plane j. The moments of u come to be in the walls' frame.
MomentSample moment_sample(MomentSums<> sums, const PlaneMeans& profiles, const Case& settings);
BudgetSample budget_sample(BudgetSums sums, ProfilesAround profiles, const Grid& grid, Index j);
QuadrantSums<> quadrant_sample(QuadrantSums<> sums, const Grid& grid);

// From means over the whole plane. The powers and fluxes come to be about its own means.
ScalarMomentSums<> scalar_sample(ScalarMomentSums<> means);

// The mean powers of a + shift, from those of a.
Powers<> shifted(const Powers<>& a, double shift);
// The same moments about the mean, which `first` still holds.
Powers<> central(const Powers<>& raw);

}  // namespace millrace::inline analysis
