#include "cluster/coordinator/http/https_client.hpp"

#include "cluster/protocol/https_connection.hpp"

namespace millrace::coordinator {
namespace {

// Well short of the time after which a server closes an idle connection.
constexpr double kLongestIdleSeconds = 20;

}  // namespace

struct HttpsClient::Connection {
  Connection(const Address& address, const ClusterFolder& cluster)
      : https(address,
              {cluster.authority_file(), cluster.certificate_file(), cluster.private_key_file()}) {}

  HttpsConnection https;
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
  HttpsConnection::Request request{"GET", path, token, {}, {}, patience, patience};
  if (body != nullptr) {
    request.method = "POST";
    request.headers = {fmt::format("Content-Type: {}", kJsonType)};
    request.body = *body;
  }
  HttpsConnection::Answer result = connection->https.send(request);

  const std::lock_guard lock(mutex_);
  if (!result) {
    idle_.clear();  // they lead to the same process
    fail<Unavailable>("{} does not answer{}", address_.text(),
                      result.failure == HttpsConnection::Failure::untrusted
                          ? " with a certificate of this cluster"
                          : "");
  }
  connection->last_used = monotonic_seconds();
  idle_.push_back(std::move(connection));
  return {result.status, std::move(result.body), std::move(result.content_type)};
}

}  // namespace millrace::coordinator
