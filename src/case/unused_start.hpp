// What a case has no place for in its start, in sentences as in StartReport.
#pragma once

#include "case/relief.hpp"

namespace millrace::inline cases {

// For stored arrays that are none of the case's scalars.
std::vector<std::string> unused_arrays(const std::vector<std::string>& names);

// For the flow within any ground other than the field's `own`.
std::vector<std::string> buried_flow(const Relief& own, const Case& settings);

// For a precursor that only one of the field and the case has.
std::vector<std::string> unmatched_precursor(bool is_stored, const Case& settings);
// Whether only maps make the scalar uneven. A precursor has none of those, and could never be rid
// of a plume that it took from another flow.
bool is_plume(const ScalarSettings& scalar, const Case& settings);

}  // namespace millrace::inline cases
