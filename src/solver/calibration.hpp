// Measures the machine figures of the cost model.
#pragma once

#include "base/file.hpp"
#include "messages/team.hpp"
#include "planning/planner.hpp"

namespace millrace::inline solver {

// For a team of one row, with direct routing. It gives every rank the mean over the machines. Each
// rank writes a file in `disk_folder`, and removes it.
MachineFigures calibrate(Team& team, const Path& disk_folder);

}  // namespace millrace::inline solver
