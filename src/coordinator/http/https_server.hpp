// An HTTPS server with a thread for each connection, so that long polls hold up nobody.
#pragma once

#include <functional>
#include <memory>

#include "coordinator/http/message.hpp"
#include "protocol/cluster_settings.hpp"

namespace millrace::coordinator {

// Both run on the connection's thread. An exception becomes error_response().
struct HttpHandlers {
  // Sees the request before its body is read, and returns the largest body to accept.
  std::function<Index(const IncomingRequest&)> admit;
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
