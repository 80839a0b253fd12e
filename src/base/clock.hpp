// Wall-clock durations, for deadlines and measurements. Never an input to the arithmetic.
#pragma once

#include <chrono>

namespace millrace::inline base {

using Seconds = std::chrono::duration<double>;

// Seconds on a clock that never goes back, from an arbitrary origin.
inline double monotonic_seconds() {
  return Seconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Seconds since 1970, for display and records.
inline double unix_seconds() {
  return Seconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace millrace::inline base
