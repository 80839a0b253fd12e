// The folder that a command writes results into. It holds the results of one job, which a hidden
// file in it names.
#pragma once

#include "base/file.hpp"
#include "base/json_fwd.hpp"

namespace millrace::inline cli {

// Throws BadInput if it cannot be made.
void create_output_folder(const Path& folder);

bool holds_results(const Path& folder);

// What to make of results that do not say whose they are.
enum class Unmarked { refuse, adopt };

// Creates the folder, and keeps it for the job with that status: while the returned file is open,
// and afterwards while it holds results. Several commands may share it for one job. Throws BadInput
// if it is another job's.
[[nodiscard]] File claim_output_folder(const Path& folder, const Json& status,
                                       Unmarked unmarked = Unmarked::refuse);

// Moves an earlier run's final field into `earlier`, where it cannot pass for this run's.
void set_final_field_aside(const Path& folder);

// Prints where the report is, or else the folder.
void point_to_results(const Path& folder);

}  // namespace millrace::inline cli
