// One report that overlays several jobs' results, and reference data.
#pragma once

#include <string>
#include <vector>

#include "base/file.hpp"

namespace millrace::inline files {

// Each source is a folder of results, or a table that read_wall_profiles accepts. Throws BadInput.
// Gives a warning for whatever of the tables it leaves out.
std::vector<std::string> write_comparison(const std::vector<Path>& sources, const Path& page);

}  // namespace millrace::inline files
