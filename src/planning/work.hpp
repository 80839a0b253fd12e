// What one rank does in a step, or in part of one.
#pragma once

namespace millrace::inline planning {

struct Work {
  double arithmetic_seconds = 0;  // on the reference core
  double bytes = 0;               // sent
  double messages = 0;
  double exchanges = 0;  // in the longest chain of messages that wait for each other
  double memory_bytes = 0;
};

}  // namespace millrace::inline planning
