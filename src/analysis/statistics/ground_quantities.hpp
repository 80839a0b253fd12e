// What the averages say about solid ground.
#pragma once

#include "analysis/statistics/profiles.hpp"

namespace millrace::inline analysis {

// The share of the area at each cell's height that is above the ground. It is empty without any.
std::vector<double> fluid_shares_of(const Case& settings);

// In a plane that has no fluid, a ratio or an angle is one of seepage and rounding.
void blank_ratios_in_ground(const Case& settings, std::span<Quantity> quantities);

// Adds the averages over the fluid alone, and the ground's roughness.
// It does nothing if the case has no ground.
void add_ground_quantities(const Averages& averages, const Case& settings,
                           std::vector<Quantity>& quantities);

}  // namespace millrace::inline analysis
