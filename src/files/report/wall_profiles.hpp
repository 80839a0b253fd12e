// Profiles from a wall to the channel's middle, in wall units: a job's, or a user's reference data.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "analysis/statistics/statistics.hpp"

namespace millrace::inline files {

struct WallProfiles {
  std::string label;
  std::vector<double> y_plus;
  // Named as in statistics.csv. A column's errors, if it has any, are under NAME_error.
  std::map<std::string, std::vector<double>> columns;
  bool is_reference = false;
  // Of a table's columns, each of which may be in only some of its blocks.
  std::map<std::string, std::vector<double>> own_y_plus;
  // Of a table: the headings of the columns that cannot be drawn, and how many rows of numbers come
  // before its first heading.
  std::vector<std::string> unread_columns;
  Index unread_rows = 0;

  const std::vector<double>& heights_of(const std::string& column) const {
    return own_y_plus.contains(column) ? own_y_plus.at(column) : y_plus;
  }
  // Of a job's, whose heights rise: drops those under the ground's mean height, and those that are
  // more than `re_tau` above it.
  void keep_lower_part(double re_tau);
};

// Folded over both halves, where the case allows.
WallProfiles wall_profiles_of(const Statistics& statistics, const Case& settings);

}  // namespace millrace::inline files
