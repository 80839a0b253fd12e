// How far a flow has followed a drive that changes.
#pragma once

#include "case/case.hpp"

namespace millrace::inline cases {

// As driven_as_at, but with the drive that gives the speed which the flow is expected to have then.
Case flow_reached_at(const Case& settings, double time);
Case without_pulsation(Case settings);

}  // namespace millrace::inline cases
