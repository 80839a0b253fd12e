// Figures from the bottom of the channel to its top.
#pragma once

#include "analysis/statistics/statistics.hpp"
#include "files/report/figures.hpp"

namespace millrace::inline files {

// The stress balance and each scalar's fluxes. If the halves differ or there are no wall units, the
// velocity's profiles too.
void add_whole_height_figures(const Statistics& statistics, const Case& settings, Json& figures);

}  // namespace millrace::inline files
