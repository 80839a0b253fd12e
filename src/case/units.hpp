// What a case's numbers are measured in, for labels.
#pragma once

#include <string>

#include "case/case.hpp"

namespace millrace::inline cases {

// Lengths are always in h, the half-height.
struct Units {
  std::string velocity;
  std::string time;
  std::string energy;  // for each unit of mass
};

MILLRACE_HAS_JSON(Units);

// In terms of the bulk or the friction velocity if the case makes that 1, and otherwise of U, which
// stands for whichever velocity it does make 1.
Units units_of(const Case& settings);

}  // namespace millrace::inline cases
