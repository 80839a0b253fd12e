// Reading profiles from a table: a job's CSV file, or a user's reference data.
#pragma once

#include "base/file.hpp"
#include "files/report/wall_profiles.hpp"

namespace millrace::inline files {

// The columns are named by a row of headings, or by the last comment that has a word for each. Only
// those that are drawn are read, so the others may hold anything. Throws BadInput.
WallProfiles read_wall_profiles(const Path& path);

// Every column of a job's statistics.csv. Throws BadInput.
std::map<std::string, std::vector<double>> read_plain_columns(const Path& path);

}  // namespace millrace::inline files
