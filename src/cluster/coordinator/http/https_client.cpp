#include "cluster/coordinator/http/https_client.hpp"

#include <httplib.h>

#ifdef __SANITIZE_THREAD__
// libcpp-httplib is not instrumented, so the sanitizer misses the guards of its static variables.
extern "C" const char* __tsan_default_suppressions() { return "race:HttpsClient::send\n"; }
#endif

namespace millrace::coordinator {
namespace {

// Well short of the time after which a server closes an idle connection.
constexpr double kLongestIdleSeconds = 20;

// Not inlined, so that its caller appears in the sanitizer's stacks.
[[gnu::noinline]] httplib::Result send_through_library(httplib::SSLClient& client,
                                                       const std::string& path,
                                                       const std::string* body) {
  return body ? client.Post(path, *body, kJsonType) : client.Get(path);
}

}  // namespace

struct HttpsClient::Connection {
  Connection(const Address& address, const ClusterFolder& cluster)
      : client(address.host, address.port, cluster.certificate_file(), cluster.private_key_file()) {
    client.set_ca_cert_path(cluster.authority_file());
    client.set_keep_alive(true);
    client.set_tcp_nodelay(true);
    client.set_address_family(AF_INET);
  }

  httplib::SSLClient client;
  double last_used = 0;
};

HttpsClient::HttpsClient(Address address, ClusterFolder cluster, std::string token)
    : address_(std::move(address)), cluster_(std::move(cluster)), token_(std::move(token)) {}

HttpsClient::~HttpsClient() = default;

std::unique_ptr<HttpsClient::Connection> HttpsClient::take_connection() {
  const std::lock_guard lock(mutex_);
  std::erase_if(idle_, [now = monotonic_seconds()](const auto& connection) {
    return now - connection->last_used > kLongestIdleSeconds;
  });
  if (idle_.empty()) return std::make_unique<Connection>(address_, cluster_);
  auto connection = std::move(idle_.back());
  idle_.pop_back();
  return connection;
}

HttpResponse HttpsClient::post(const std::string& path, const std::string& body, Seconds patience) {
  return send(path, &body, token_, patience);
}

HttpResponse HttpsClient::get(const std::string& path, const std::string& token, Seconds patience) {
  return send(path, nullptr, token, patience);
}

HttpResponse HttpsClient::send(const std::string& path, const std::string* body,
                               const std::string& token, Seconds patience) {
  auto connection = take_connection();
  httplib::SSLClient& client = connection->client;
  const auto timeout = std::chrono::duration_cast<std::chrono::milliseconds>(patience);
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  client.set_bearer_token_auth(token);
  auto result = send_through_library(client, path, body);

  const std::lock_guard lock(mutex_);
  if (!result) {
    idle_.clear();  // they lead to the same process
    fail<Unavailable>("{} does not answer{}", address_.text(),
                      result.error() == httplib::Error::SSLServerVerification
                          ? " with a certificate of this cluster"
                          : "");
  }
  connection->last_used = monotonic_seconds();
  idle_.push_back(std::move(connection));
  return {result->status, std::move(result->body), result->get_header_value("Content-Type")};
}

}  // namespace millrace::coordinator
