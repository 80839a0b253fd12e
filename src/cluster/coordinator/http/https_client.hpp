// Requests from a coordinator to an etcd member or another coordinator.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.hpp"
#include "cluster/coordinator/http/message.hpp"
#include "cluster/protocol/cluster_settings.hpp"

namespace millrace::coordinator {

// Thread-safe: each request in flight has a connection of its own, which is kept for the next.
class HttpsClient {
 public:
  HttpsClient(Address address, ClusterFolder cluster, std::string token = {});
  ~HttpsClient();

  // Throws Unavailable if the server makes no progress for `patience`.
  HttpResponse post(const std::string& path, const std::string& body, Seconds patience);
  // With another's token.
  HttpResponse get(const std::string& path, const std::string& token, Seconds patience);

 private:
  struct Connection;
  // A GET if there is no `body`.
  HttpResponse send(const std::string& path, const std::string* body, const std::string& token,
                    Seconds patience);
  std::unique_ptr<Connection> take_connection();

  Address address_;
  ClusterFolder cluster_;
  std::string token_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Connection>> idle_;
};

}  // namespace millrace::coordinator
