// The budgets of the Reynolds stresses, with the solver's own differences.
#pragma once

#include "analysis/statistics/profiles.hpp"

namespace millrace::inline analysis {

// The budgets of the stresses and of the scalars, the vorticity, and the lesser covariances.
void add_budget_quantities(const Averages& averages, const Case& settings,
                           std::vector<Quantity>& quantities);

// The part of that for one scalar: the budgets of its variance and of its flux along y.
void add_scalar_budgets(const Averages& averages, const Case& settings, Index number,
                        std::vector<Quantity>& quantities);

}  // namespace millrace::inline analysis
