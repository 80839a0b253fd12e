// Clients' changes. docs/http-api.md gives the actions and their bodies.
#pragma once

#include <functional>

#include "cluster/leader/cluster.hpp"
#include "cluster/leader/leader.hpp"

namespace millrace::leader {

// To be called once the request's changes are durable.
using Answer = std::function<Reply()>;

// A request that is refused changes nothing, but may be remembered.
Answer handle(Cluster& cluster, const Request& request);

// Throws Refused unless the user may have another job waiting or running, `behind` that many more.
void require_place_in_queue(const Cluster& cluster, const std::string& user, Index behind = 0);

// Sets the counts that follow from JobSpec::wanted.
void count_workers(const Cluster& cluster, JobSpec& spec);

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

// A refusal with its HTTP status. BadInput stands for 400, and Refused for 409.
struct Rejection : std::runtime_error {
  Rejection(int code, const std::string& why) : std::runtime_error(why), status(code) {}
  int status;
};

// For the exception that is being handled. One that is no refusal is thrown on.
Rejection current_rejection();

// Changes with any change to the job's case.
std::string edition_of(const JobSpec& spec);

}  // namespace millrace::leader
