// Keeps a process that shares its machine with a job from holding memory that it does not use.
#pragma once

#include <functional>

namespace millrace::inline base {

// From now on, large blocks go back to the system when they are freed. Otherwise the C library
// keeps each thread's largest for good, and the peaks of saves, repairs and restores add up.
void return_freed_blocks();

// Gives back the pages inside the heap that hold nothing, which the C library would keep.
void return_free_pages();

// From now on, all threads allocate from one heap. Otherwise the C library reserves 64 MB of
// addresses for each, which costs nothing unless the address space is limited.
void reserve_little_address_space();

// For work that touches a little of each of many large buffers. No other thread may be at work.
void run_in_small_pages(const std::function<void()>& work);

}  // namespace millrace::inline base
