// What a check of a solver's own memory throws.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

namespace millrace::inline base {

// Nothing that the process holds may be used again.
struct WrongBits : std::runtime_error {
  enum class Evidence {
    exact,    // memory differs from what was put there, so this machine is at fault
    inexact,  // a figure is far from what is usual, which the flow itself could cause
  };

  // An exact finding. `array` completes "wrong bits in", as "the velocity u" does.
  explicit WrongBits(std::string_view array)
      : WrongBits(Evidence::exact, "wrong bits in " + std::string(array)) {}
  WrongBits(Evidence kind, const std::string& message)
      : std::runtime_error(message), evidence(kind) {}

  Evidence evidence;
};

// Of the sum that `array` has now, and the one that it had when it was written.
inline void require_same_sum(std::uint64_t found, std::uint64_t expected, std::string_view array) {
  if (found != expected) throw WrongBits(array);
}

}  // namespace millrace::inline base
