// Counts what each rank does in one step.
#pragma once

#include <vector>

#include "job/case.hpp"

namespace millrace {

struct Work {
  double arithmetic_seconds = 0;  // on the reference core
  double bytes = 0;               // sent
  double messages = 0;
  double exchanges = 0;  // in the longest chain of messages that wait for each other
  double memory_bytes = 0;
};

// One entry for each rank.
std::vector<Work> step_work(const Case& settings, const Layout& layout);

}  // namespace millrace
