// Faults that show in a start field's values as they are stored, before any conversion. Each check
// throws the cause, in words that follow the start's name.
#pragma once

#include "case/case.hpp"
#include "grid/view.hpp"

namespace millrace::inline files {

// A periodic direction must not end with its first cells again, as an end point or as guard cells.
void require_no_repeated_cells(const Grid& grid, ArraySource& velocity);

// u, v and w must have been written everywhere.
void require_whole_velocity(const Grid& grid, ArraySource& velocity);

// It must have been written to its end, and hold no value that stands for a missing one.
void require_whole_scalar(const Grid& grid, ArraySource& arrays, const ScalarSettings& scalar,
                          bool zeros_may_be_unwritten);

}  // namespace millrace::inline files
