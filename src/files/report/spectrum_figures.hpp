// Figures of spectra, in wall units.
#pragma once

#include "analysis/statistics/statistics.hpp"
#include "files/report/figures.hpp"

namespace millrace::inline files {

// The spectra at the case's heights, and premultiplied spectrograms if the statistics have them.
void add_spectrum_figures(const Statistics& statistics, const Case& settings, Json& figures);

}  // namespace millrace::inline files
