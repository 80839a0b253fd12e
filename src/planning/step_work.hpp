// Counts what one rank does in one step.
#pragma once

#include "job/case.hpp"

namespace millrace {

struct StepWork {
  double arithmetic_seconds = 0;  // on the reference core
  double bytes = 0;
  double messages = 0;
  double exchanges = 0;  // in the longest chain of messages that wait for each other
  double memory_bytes = 0;
};

StepWork step_work(const Case& settings, const Layout& layout, Rank rank);

}  // namespace millrace
