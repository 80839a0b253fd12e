// How far a flow has followed a drive that changes.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// The steady case that has the speed which the flow of `settings` is expected to have at `time`.
Case flow_reached_at(const Case& settings, double time);
Case without_pulsation(Case settings);

}  // namespace millrace::inline cases
