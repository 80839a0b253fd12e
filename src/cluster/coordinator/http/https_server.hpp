// An HTTPS server with a thread for each connection, so that long polls hold up nobody.
#pragma once

#include <functional>
#include <memory>

#include "cluster/coordinator/http/connections.hpp"
#include "cluster/coordinator/http/message.hpp"
#include "cluster/protocol/cluster_settings.hpp"

namespace millrace::coordinator {

// All run on the connection's thread. An exception becomes error_response().
struct HttpHandlers {
  std::function<Caller(const IncomingRequest&)> identify;
  // Sees the request and its body's length before that is read, and throws to refuse it. What it
  // returns is kept until the answer has been sent.
  std::function<std::shared_ptr<void>(const IncomingRequest&, std::uint64_t length)> admit;
  std::function<HttpResponse(const IncomingRequest&)> answer;
};

class HttpsServer {
 public:
  HttpsServer(Descriptor listener, const ClusterFolder& cluster, HttpHandlers handlers);
  // Closes every connection, and waits for the handlers that are running.
  ~HttpsServer();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace millrace::coordinator
