// The budgets of the Reynolds stresses, with the solver's own differences.
#pragma once

#include "analysis/statistics/profiles.hpp"

namespace millrace::inline analysis {

// Everything that comes from BudgetSamples: the budgets, vorticity, and the lesser covariances.
void add_budget_quantities(std::span<const BudgetSample> samples, const Case& settings,
                           std::vector<Quantity>& quantities);

}  // namespace millrace::inline analysis
