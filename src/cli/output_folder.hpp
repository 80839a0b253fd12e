// The folder that a command writes results into.
#pragma once

#include "base/file.hpp"

namespace millrace {

// Throws BadInput if it cannot be made.
void create_output_folder(const Path& folder);

// Prints where the report is, or else the folder.
void point_to_results(const Path& folder);

}  // namespace millrace
