// The wait between the rounds of a background thread.
#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/clock.hpp"

namespace millrace::inline base {

// False, and at once, if the thread is asked to stop.
inline bool pause_unless_stopped(const std::stop_token& stop, Seconds interval) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, interval,
                                                 [&] { return stop.stop_requested(); });
}

}  // namespace millrace::inline base
