// Keeping bulk transfers out of the way of the stepping.
#pragma once

#include "messages/link.hpp"
#include "saving/copy.hpp"

namespace millrace {

// A smaller shard is over too soon to matter, and would only be delayed.
inline bool is_bulk(const Copy& copy) { return copy.shard_bytes > (Index{8} << 20); }

// Lowers the calling thread's share of the processor, for good.
void lower_thread_priority(const Copy& copy);

// Marks the link's packets as the first to wait, for the queues that look.
void lower_link_priority(const BlockingLink& link, const Copy& copy);

// With MILLRACE_SAVE_TRIAL=N and a save every N steps, saves take turns at these.
enum class Trial { nice, equal, idle, paced, narrow, buffered };
Trial trial_of(const Copy& copy);

}  // namespace millrace
