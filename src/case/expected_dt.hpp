// The time step that a case is likely to take: the solver's rule, applied to an estimate of the
// flow's peaks. For plans only, never for stepping.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// On average, in the case's own box.
double expected_dt(const Case& settings);

// From the start to the case's end.
double expected_steps(const Case& settings);

// The part of expected_dt that bursts at the walls leave, over the whole job. It is far less sure,
// so no case is judged by it.
double share_left_by_bursts(const Case& settings);

}  // namespace millrace::inline cases
