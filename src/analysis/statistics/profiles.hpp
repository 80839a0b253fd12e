// The named profiles and spectra that follow from time averages.
#pragma once

#include <vector>

#include "analysis/statistics/kinds.hpp"
#include "analysis/statistics/quantity.hpp"

namespace millrace::inline analysis {

// Each statistic's mean rows, rising in height. It has none if no sample had it.
using Averages = ByStatistic<std::vector<double>>;

// From the statistics that are not bulky. The moments and the spectra must have rows.
std::vector<Quantity> quantities_of(const Averages& averages, const Case& settings);

}  // namespace millrace::inline analysis
