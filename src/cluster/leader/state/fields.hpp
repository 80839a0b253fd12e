// Reading a request's body, and refusing it.
#pragma once

#include <stdexcept>

#include "base/error.hpp"
#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// A member of a request's body, unless it is absent or null.
template <class T>
std::optional<T> field(const Json& body, const char* name) {
  if (!body.contains(name) || body[name].is_null()) return std::nullopt;
  const Json& value = body[name];
  if constexpr (std::is_same_v<T, Index>)
    if (!value.is_number_integer()) fail<BadInput>("{} must be a whole number", name);
  return value.get<T>();
}

// The same, for one that must be there, and from 1 to `most`.
inline Index count_field(const Json& body, const char* name, Index most) {
  const Index count = field<Index>(body, name).value_or(0);
  if (count < 1 || count > most) fail<BadInput>("{} must be from 1 to {}", name, most);
  return count;
}

// The same, for text that is stored, and shown to other users.
std::optional<std::string> label(const Json& body, const char* name);

// A refusal with its HTTP status. BadInput stands for 400, and Refused for 409.
struct Rejection : std::runtime_error {
  Rejection(int code, const std::string& why) : std::runtime_error(why), status(code) {}
  int status;
};

// For the exception that is being handled. One that is no refusal is thrown on.
Rejection current_rejection();

}  // namespace millrace::leader
