// The named profiles that follow from time averages.
#pragma once

#include <string>
#include <vector>

#include "analysis/statistics/sample.hpp"

namespace millrace::inline analysis {

// For every height.
struct Averages {
  std::vector<MomentSample> moments;
  std::vector<BudgetSample> budgets;  // empty if no sample had them
  std::vector<double> spectra;        // a SpectrumShape for each of spectra_planes
};

// A quantity's wall unit, in powers of the friction velocity and of the viscous length.
struct Dimension {
  int velocity = 0;
  int length = 0;
};

// At the cell centres. One whose name starts with "spectra/" runs by height, and then by mode.
struct Quantity {
  std::string name;  // as in "uu" or "budgets/uu/production"
  Dimension dimension;
  std::vector<double> values;
  std::vector<double> errors;  // one standard error, or empty if unknown
};

// The first is "u_mean".
std::vector<Quantity> quantities_of(const Averages& averages, const Case& settings);

// The mean of both walls' stresses, from the mean velocity.
double wall_stress_of(const std::vector<double>& u_mean, const Case& settings);

}  // namespace millrace::inline analysis
