// Boost.Beast parses and formats the messages, over a blocking TLS stream on each connection's
// thread.
#include "cluster/coordinator/http/https_server.hpp"

#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "cluster/coordinator/background.hpp"
#include "cluster/coordinator/http/tls_stream.hpp"
#include "cluster/protocol/local_identity.hpp"
#include "cluster/protocol/percent_coding.hpp"

namespace millrace::coordinator {
namespace {

namespace http = boost::beast::http;
using boost::system::error_code;

constexpr std::uint32_t kLargestHead = 16 << 10;
constexpr std::size_t kLongestAddress = 8 << 10;
constexpr std::size_t kLongestKey = 256;
constexpr double kOpeningSeconds = 15;  // for the handshake, and again for the first head
constexpr time_t kIdleSeconds = 60;
constexpr double kDrainSeconds = 10;
constexpr double kLeastBytesEachSecond = 16 << 10;

double seconds_for_a_body(std::uint64_t bytes) {
  return kIdleSeconds + static_cast<double>(bytes) / kLeastBytesEachSecond;
}

// The live page may ask any coordinator, and load nothing from elsewhere.
std::string content_policy(const ClusterSettings& settings) {
  std::string policy =
      "default-src 'self'; img-src 'self' data:; style-src 'self' 'unsafe-inline'; "
      "frame-ancestors 'none'; connect-src 'self'";
  for (const auto& coordinator : settings.coordinators)
    policy += " https://" + coordinator.api.text();
  return policy;
}

void set_patience(int socket, time_t seconds) {
  const timeval timeout{seconds, 0};
  ::setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  ::setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
}

// Closing a socket with unread input resets it, and the client may then never see the refusal.
void drain(int socket) {
  set_patience(socket, 1);
  std::array<char, 1 << 16> ignored{};
  const double deadline = monotonic_seconds() + kDrainSeconds;
  while (monotonic_seconds() < deadline && ::recv(socket, ignored.data(), ignored.size(), 0) > 0) {
  }
}

// Takes from `text` all before the first `separator`, and drops that.
std::string_view take_until(char separator, std::string_view& text) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

IncomingRequest head_of(const http::request_header<>& head) {
  constexpr std::string_view kScheme = "Bearer ";
  std::string_view target = head.target();
  if (target.size() > kLongestAddress) throw HttpError(414, "the address is too long");
  IncomingRequest request{.method = std::string(head.method_string()),
                          .path = std::string(take_until('?', target))};
  while (!target.empty()) {
    std::string_view value = take_until('&', target);
    const std::string_view name = take_until('=', value);
    request.query.emplace(percent_decoded(name), percent_decoded(value));
  }
  if (const std::string_view given = head[http::field::authorization]; given.starts_with(kScheme))
    request.token = given.substr(kScheme.size());
  request.folder = std::string_view(head[kFolderHeader]);
  request.body_checksum = std::string_view(head["Body-XXH3"]);
  request.key = std::string_view(head["Idempotency-Key"]);
  if (request.key.size() > kLongestKey)
    fail<BadInput>("an Idempotency-Key may have at most {} bytes", kLongestKey);
  return request;
}

// One request and its answer.
class Exchange {
 public:
  Exchange(Connection& connection, TlsStream& stream, boost::beast::flat_buffer& input,
           const HttpHandlers& handlers, const std::string& policy)
      : connection_(connection),
        stream_(stream),
        input_(input),
        handlers_(handlers),
        policy_(policy) {
    parser_.header_limit(kLargestHead);
    parser_.body_limit(std::numeric_limits<std::uint64_t>::max());  // the handlers decide
  }

  // Returns whether the connection can carry another.
  bool run() {
    // The parser's limit counts only the lines that it has yet to take.
    stream_.allow(kLargestHead);
    http::read_header(stream_, input_, parser_, error_);
    if (error_ == boost::asio::error::connection_reset) return false;
    if (!send(respond())) return false;
    admission_.reset();
    if (!parser_.is_done()) drain(stream_.socket());
    return goes_on();
  }

 private:
  bool goes_on() const { return parser_.is_done() && parser_.keep_alive(); }

  HttpResponse respond() {
    try {
      if (error_) fail<BadInput>("the request's head cannot be read: {}", error_.message());
      auto& message = parser_.get();
      IncomingRequest request = head_of(message);
      request.dismissed = connection_.dismissed();
      connection_.allow(INFINITY);  // the handlers have limits of their own
      connection_.set_caller(handlers_.identify(request));
      if (message.count(http::field::transfer_encoding) +
              message.count(http::field::content_encoding) >
          0)
        throw HttpError(411, "send the body uncompressed, with a Content-Length");
      admission_ = handlers_.admit(request, parser_.content_length().value_or(0));
      connection_.allow(seconds_for_a_body(parser_.content_length().value_or(0)));
      if (message[http::field::expect] == "100-continue")
        http::write(stream_, http::response<http::empty_body>(http::status::continue_, 11), error_);
      stream_.allow(parser_.content_length().value_or(0));
      http::read(stream_, input_, parser_, error_);
      if (error_) throw BadInput("the body ended early");
      request.body = std::move(message.body());
      connection_.allow(INFINITY);
      return handlers_.answer(request);
    } catch (...) {
      return error_response();
    }
  }

  bool send(HttpResponse made) {
    connection_.allow(seconds_for_a_body(made.body.size()));
    http::response<http::string_body> response(static_cast<http::status>(made.status), 11,
                                               std::move(made.body));
    response.set(http::field::content_type, made.content_type);
    response.set(http::field::cache_control, "no-store");
    response.set("X-Content-Type-Options", "nosniff");
    response.set("Content-Security-Policy", policy_);
    // No cookie is honoured, so a page from elsewhere gains nothing without a token.
    response.set(http::field::access_control_allow_origin, "*");
    if (parser_.get().method() == http::verb::options) {
      response.set(http::field::access_control_allow_headers, "Authorization");
      response.set(http::field::access_control_max_age, "600");
    }
    response.keep_alive(goes_on());
    response.prepare_payload();
    if (parser_.get().method() == http::verb::head) response.body().clear();
    const bool is_long = response.body().size() > SSL3_RT_MAX_PLAIN_LENGTH;
    if (is_long) stream_.set_cork(1);
    http::write(stream_, response, error_);
    if (is_long) stream_.set_cork(0);
    return !error_;
  }

  Connection& connection_;
  TlsStream& stream_;
  boost::beast::flat_buffer& input_;
  const HttpHandlers& handlers_;
  const std::string& policy_;
  http::request_parser<http::string_body> parser_;
  error_code error_;
  std::shared_ptr<void> admission_;
};

}  // namespace

struct HttpsServer::State {
  Descriptor listener;
  HttpHandlers handlers;
  std::string policy;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{SSL_CTX_new(TLS_server_method()),
                                                            SSL_CTX_free};
  Connections connections;
  std::optional<Background> acceptor;

  void serve(Connection& connection) const {
    const int socket = connection.socket();
    const int on = 1;
    ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    set_patience(socket, kIdleSeconds);
    connection.allow(kOpeningSeconds);
    try {
      boost::beast::flat_buffer input;
      input.reserve(SSL3_RT_MAX_PLAIN_LENGTH);  // Beast reads no more than this has room for
      if (TlsStream stream(context.get(), socket); stream.handshake()) {
        connection.allow(kOpeningSeconds);
        while (Exchange(connection, stream, input, handlers, policy).run())
          connection.allow(kIdleSeconds);
      }
    } catch (const std::exception&) {
      // Memory ran out, and the client loses only its connection.
    }
  }

  Seconds accept_one() {
    pollfd waiting{listener.get(), POLLIN, 0};
    const bool called = ::poll(&waiting, 1, 1000) > 0;
    connections.tend();
    if (!called) return Seconds(0);
    Descriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket) return Seconds(0.01);
    connections.add(std::move(socket), std::bind_front(&State::serve, this));
    return Seconds(0);
  }
};

HttpsServer::HttpsServer(Descriptor listener, const ClusterFolder& cluster, HttpHandlers handlers)
    : state_(std::make_unique<State>()) {
  SSL_CTX* context = state_->context.get();
  if (context == nullptr ||
      SSL_CTX_use_certificate_chain_file(context, cluster.certificate_file().c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, cluster.private_key_file().c_str(), SSL_FILETYPE_PEM) !=
          1)
    fail<BadInput>("cannot load {} and {}; a coordinator needs the whole cluster folder",
                   cluster.certificate_file().string(), cluster.private_key_file().string());
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  state_->listener = std::move(listener);
  state_->policy = content_policy(cluster.settings());
  state_->handlers = std::move(handlers);
  state_->acceptor.emplace("accepting a client", [this] { return state_->accept_one(); });
}

HttpsServer::~HttpsServer() {
  ::shutdown(state_->listener.get(), SHUT_RDWR);
  state_->acceptor.reset();
}

}  // namespace millrace::coordinator
