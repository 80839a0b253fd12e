// Errors that have their own exit status. Any other exception means "failed", status 1.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>
#include <utility>

namespace millrace::inline base {

// The user's input is wrong: exit status 2. The message gives the cause and the remedy.
struct BadInput : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The job cannot be placed: exit status 3.
struct Refused : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <class Error = std::runtime_error, class... Args>
[[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) {
  throw Error(fmt::format(format, std::forward<Args>(args)...));
}

// Throws std::system_error for the system call that has just failed.
template <class... Args>
[[noreturn]] void fail_errno(fmt::format_string<Args...> format, Args&&... args) {
  const int code = errno;
  throw std::system_error(code, std::generic_category(),
                          fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace millrace::inline base
