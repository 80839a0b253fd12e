// Statistics that no flipped bit has changed. No sum outlasts their arithmetic, so they are
// computed twice.
#pragma once

#include "analysis/statistics/statistics.hpp"

namespace millrace::inline analysis {

// Of the values and errors of all the quantities.
WordSum sum_of_quantities(const Statistics& statistics);

// Throws WrongBits.
Statistics checked_statistics(const Case& settings, const Windows& windows, ArraySource& arrays,
                              const TimeSpan& span);

}  // namespace millrace::inline analysis
