// Clients' changes. docs/http-api.md gives the actions and their bodies.
#pragma once

#include <functional>

#include "cluster/leader/cluster.hpp"
#include "cluster/leader/leader.hpp"

namespace millrace::leader {

// To be called once the request's changes are durable.
using Answer = std::function<Reply()>;

// A request that is refused changes nothing.
Answer handle(Cluster& cluster, const Request& request);

// A refusal with its HTTP status. BadInput stands for 400, and Refused for 409.
struct Rejection : std::runtime_error {
  Rejection(int code, const std::string& why) : std::runtime_error(why), status(code) {}
  int status;
};

}  // namespace millrace::leader
