// Keeping bulk transfers out of the way of the stepping.
#pragma once

#include "messages/link.hpp"

namespace millrace::storage {

// Lowers the calling thread's share of the processor, for good.
void lower_thread_priority();

// Marks the link's packets as the first to wait, for the queues that look.
void lower_link_priority(const BlockingLink& link);

}  // namespace millrace::storage
