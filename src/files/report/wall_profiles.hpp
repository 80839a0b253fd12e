// Profiles from a wall to the channel's middle, in wall units: a job's, or a user's reference data.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "analysis/statistics/statistics.hpp"
#include "base/file.hpp"

namespace millrace::inline files {

struct WallProfiles {
  std::string label;
  std::vector<double> y_plus;
  // Named as in statistics.csv. A column's errors, if it has any, are under NAME_error.
  std::map<std::string, std::vector<double>> columns;
  bool is_reference = false;
};

// Folded over both halves, where the case allows.
WallProfiles wall_profiles_of(const Statistics& statistics, const Case& settings);

// From a table of numbers, separated by commas or by spaces. Its columns are named by a row of
// headings, or by the last comment that has a word for each. Throws BadInput.
WallProfiles read_wall_profiles(const Path& path);

}  // namespace millrace::inline files
