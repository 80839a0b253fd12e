// turbines.h5.
#pragma once

#include "files/export/average_files.hpp"

namespace millrace::inline files {

// From the job's rows, if it has turbines. Their means cover the span of `whole`.
void write_turbines(JobResults& job, Step steps, const Convergence& whole, TwoPasses& passes,
                    OverviewParts& overview);

}  // namespace millrace::inline files
