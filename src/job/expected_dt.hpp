// The time step that a case is likely to take once turbulent. For plans only, never for stepping.
#pragma once

#include "job/case.hpp"

namespace millrace {

double expected_dt(const Case& settings);

}  // namespace millrace
