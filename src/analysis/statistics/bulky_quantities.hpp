// Spectra at every height, correlations, two-dimensional spectra and probability densities.
#pragma once

#include "analysis/statistics/profiles.hpp"

namespace millrace::inline analysis {

// From those of the bulky statistics that have rows.
std::vector<Quantity> bulky_quantities_of(const Averages& averages, const Case& settings);

}  // namespace millrace::inline analysis
