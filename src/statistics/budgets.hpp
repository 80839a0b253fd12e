// The budgets of the Reynolds stresses, with the solver's own differences.
#pragma once

#include "statistics/profiles.hpp"

namespace millrace {

// Everything that comes from BudgetSamples: the budgets, vorticity, and the lesser covariances.
void add_budget_quantities(const std::vector<BudgetSample>& samples, const Case& settings,
                           std::vector<Quantity>& quantities);

}  // namespace millrace
