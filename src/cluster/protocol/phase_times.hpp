// Where one rank's step goes.
#pragma once

#include <string>
#include <vector>

#include "base/json_fwd.hpp"

namespace millrace::inline protocol {

// Mean seconds a step.
struct PhaseTime {
  std::string name;
  double working = 0;
  double waiting = 0;  // for other ranks' messages
};

struct PhaseTimes {
  std::vector<PhaseTime> all;
};

// As one string and one block of numbers, since every heartbeat carries it.
MILLRACE_HAS_JSON(PhaseTimes);

}  // namespace millrace::inline protocol
