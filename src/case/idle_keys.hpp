// Keys that are valid by themselves, but can have no effect on the job as a whole. They are refused
// in a new job and not while a case is read, since a stored job may have them, or be cut short.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// Each throws BadInput.
void require_no_idle_keys(const Case& settings);

// A sentence for each timetable that first changes after the end. The job may yet be extended to
// it.
std::vector<std::string> late_table_warnings(const Case& settings);

// For a job that is amended: only the output that it did not have `before`.
void require_no_idle_output(const Case& settings, const OutputSettings& before);

// For a scalar that takes its start from the case: its buoyancy needs it to vary.
void require_working_buoyancy(const Case& settings, const ScalarSettings& scalar);

}  // namespace millrace::inline cases
