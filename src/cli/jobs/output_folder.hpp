// The folder that a command writes results into.
#pragma once

#include "base/file.hpp"

namespace millrace::inline cli {

// Throws BadInput if it cannot be made.
void create_output_folder(const Path& folder);

bool holds_results(const Path& folder);

// Moves an earlier run's final field into `earlier`, where it cannot pass for this run's.
void set_final_field_aside(const Path& folder);

// Prints where the report is, or else the folder.
void point_to_results(const Path& folder);

}  // namespace millrace::inline cli
