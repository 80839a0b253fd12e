// The check that the solvers make before they read a message.
#pragma once

#include "base/error.hpp"
#include "messages/pool.hpp"

namespace millrace::inline pressure {

// The first `count` doubles of a message, which must have that many.
inline Message first_doubles(Message message, Index count) {
  if (std::ssize(message.doubles()) < count)
    fail("a message of the pressure solve has {} values, not {}", message.doubles().size(), count);
  message.shrink(count * Index{sizeof(double)});
  return message;
}

}  // namespace millrace::inline pressure
