// The profiles of the scalars, and what passes through the walls.
#pragma once

#include "analysis/statistics/profiles.hpp"

namespace millrace::inline analysis {

// As in "scalars/heat/".
inline std::string group_of(const ScalarSettings& scalar) { return "scalars/" + scalar.name + "/"; }

// Those under "scalars/NAME/", but for the budgets and spectra, and the Obukhov length.
void add_scalar_quantities(const Averages& averages, const Case& settings,
                           std::vector<Quantity>& quantities);

}  // namespace millrace::inline analysis
