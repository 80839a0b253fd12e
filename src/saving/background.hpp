// Keeping bulk transfers out of the way of the stepping.
#pragma once

#include "messages/link.hpp"
#include "saving/copy.hpp"

namespace millrace::storage {

// Lowers the calling thread's share of the processor, for good.
void lower_thread_priority(const Copy& copy);

// Marks the link's packets as the first to wait, for the queues that look.
void lower_link_priority(const BlockingLink& link, const Copy& copy);

// With MILLRACE_SAVE_TRIAL=N and a save every N steps, saves take turns at these.
enum class Trial { nice, equal, idle, paced, narrow, buffered };
Trial trial_of(const Copy& copy);

}  // namespace millrace::storage
