// What a case has no place for in its start, in sentences as in StartReport.
#pragma once

#include "case/relief.hpp"

namespace millrace::inline cases {

// For stored arrays that are none of the case's scalars.
std::vector<std::string> unused_arrays(const std::vector<std::string>& names);

// For the flow within any ground other than the field's `own`.
std::vector<std::string> buried_flow(const Relief& own, const Case& settings);

}  // namespace millrace::inline cases
