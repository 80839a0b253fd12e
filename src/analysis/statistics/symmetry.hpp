// What a mirror between the walls does to a flow's averages.
#pragma once

#include "case/case.hpp"

namespace millrace::inline analysis {

struct Symmetry {
  bool folds = false;  // the two halves are mirror images on average
  // Whether each scalar then departs from its value at the middle alike in both halves (1),
  // oppositely (-1), or neither (0).
  std::array<double, kMostScalars> of_scalar{};

  bool folds_scalar(Index number) const { return folds && of_scalar.at(number) != 0; }
};

// Of an average over those times.
Symmetry symmetry_of(const Case& settings, double first_time, double last_time);

}  // namespace millrace::inline analysis
