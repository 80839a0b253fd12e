// Keeping bulk transfers out of the way of the stepping.
#pragma once

#include "messages/link.hpp"

namespace millrace::storage {

// Lowers the calling thread's share of the processor, for good.
void lower_thread_priority();

// Marks the link's packets as the first to wait, for the queues that look.
void lower_link_priority(const BlockingLink& link);

bool leaves_the_machine(const BlockingLink& link);

// Spreads a transfer over a few seconds. At full speed its ten streams would fill the link's queue,
// and every message of the step would wait behind them. After a delay it catches up.
class Pace {
 public:
  explicit Pace(Index total_bytes);
  void wait_to_send(Index bytes);

 private:
  double bytes_per_second_;
  double next_ = monotonic_seconds();
};

}  // namespace millrace::storage
