// What the averages say about solid ground.
#pragma once

#include "analysis/statistics/profiles.hpp"

namespace millrace::inline analysis {

// Adds the averages over the fluid alone, and the ground's roughness. Blanks the pressure's moments
// where the planes cut the ground. It does nothing if the case has none.
void add_ground_quantities(const Averages& averages, const Case& settings,
                           std::vector<Quantity>& quantities);

}  // namespace millrace::inline analysis
