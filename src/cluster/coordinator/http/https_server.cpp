// cpp-httplib parses and formats the messages. The connections are ours, because its own server
// has a fixed pool of threads, a backlog of 5, no limit on headers or chunked bodies, and wakes a
// hundred times a second for each idle client.
#include "cluster/coordinator/http/https_server.hpp"

#include <httplib.h>
#include <poll.h>

#include <list>

#include "cluster/coordinator/background.hpp"

namespace millrace::coordinator {
namespace {

constexpr std::size_t kMostConnections = 2000;
constexpr Index kLargestHead = 16 << 10;
constexpr time_t kFirstRequestSeconds = 10;
constexpr time_t kIdleSeconds = 60;
constexpr double kDrainSeconds = 10;

void set_patience(int socket, time_t seconds) {
  const timeval timeout{seconds, 0};
  ::setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  ::setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
}

// A TLS connection that reads no more than it has been allowed.
class TlsStream : public httplib::Stream {
 public:
  TlsStream(SSL_CTX* context, int socket) : session_(SSL_new(context), SSL_free), socket_(socket) {}

  bool handshake() {
    return session_ && SSL_set_fd(session_.get(), socket_) == 1 &&
           uninterrupted([&] { return SSL_accept(session_.get()); }) == 1;
  }
  void allow(Index bytes) { allowance_ = bytes; }
  Index allowance() const { return allowance_; }

  ssize_t read(char* into, size_t size) override {
    const int wanted = static_cast<int>(std::min<Index>(size, allowance_));
    if (wanted == 0) return -1;
    const int count = uninterrupted([&] { return SSL_read(session_.get(), into, wanted); });
    allowance_ -= std::max(count, 0);
    return count;
  }
  ssize_t write(const char* from, size_t size) override {
    const int wanted = static_cast<int>(std::min<size_t>(size, 1 << 20));
    // Each record of 16 KiB would leave as a packet of its own, and a packet costs much.
    const bool is_long = wanted > SSL3_RT_MAX_PLAIN_LENGTH;
    if (is_long) set_cork(1);
    const int count = uninterrupted([&] { return SSL_write(session_.get(), from, wanted); });
    if (is_long) set_cork(0);
    return count > 0 ? count : -1;
  }
  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_; }

 private:
  void set_cork(int on) const { ::setsockopt(socket_, IPPROTO_TCP, TCP_CORK, &on, sizeof on); }

  // A socket with a timeout fails with EINTR when its process is stopped and continued.
  static int uninterrupted(const std::function<int()>& call) {
    for (;;) {
      errno = 0;
      if (const int result = call(); result > 0 || errno != EINTR) return result;
    }
  }

  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  int socket_;
  Index allowance_ = 0;
};

// Closing a socket with unread input resets it, and the client may then never see the refusal.
void drain(int socket) {
  set_patience(socket, 1);
  std::array<char, 1 << 16> ignored{};
  const double deadline = monotonic_seconds() + kDrainSeconds;
  while (monotonic_seconds() < deadline && ::recv(socket, ignored.data(), ignored.size(), 0) > 0) {
  }
}

IncomingRequest head_of(const httplib::Request& request) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string authorization = request.get_header_value("Authorization");
  return {.method = request.method,
          .path = request.path,
          .query = {request.params.begin(), request.params.end()},
          .token = authorization.starts_with(kScheme) ? authorization.substr(kScheme.size()) : ""};
}

// The exchanges of one connection.
class Conversation : public httplib::Server {
 public:
  Conversation(TlsStream& stream, const HttpHandlers& handlers)
      : stream_(stream), handlers_(handlers) {
    set_keep_alive_max_count(std::numeric_limits<int>::max());
    set_keep_alive_timeout(kIdleSeconds);
    set_default_headers({{"Cache-Control", "no-store"},
                         {"X-Content-Type-Options", "nosniff"},
                         {"Content-Security-Policy",
                          "default-src 'self'; img-src 'self' data:; style-src 'self' "
                          "'unsafe-inline'; frame-ancestors 'none'"}});
    // Routing is the handlers' business, so every request ends here.
    set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      HttpResponse made = respond(request);
      response.status = made.status;
      response.body = std::move(made.body);
      response.set_header("Content-Type", made.content_type);
      return HandlerResponse::Handled;
    });
    set_post_routing_handler([this](const httplib::Request&, httplib::Response& response) {
      if (!body_read_) response.set_header("Connection", "close");
    });
  }

  void run() {
    for (bool closed = false; !closed; set_patience(stream_.socket(), kIdleSeconds)) {
      body_read_ = false;
      stream_.allow(kLargestHead);
      const bool answered = process_request(stream_, false, closed, [](httplib::Request& request) {
        request.headers.erase("Accept-Encoding");  // its Brotli takes seconds for a large answer
        request.ranges.clear();
      });
      admission_.reset();
      if (!answered) return;
      if (!body_read_) return drain(stream_.socket());
    }
  }

 private:
  HttpResponse respond(const httplib::Request& parsed) {
    try {
      IncomingRequest request = head_of(parsed);
      if (parsed.has_header("Transfer-Encoding") || parsed.has_header("Content-Encoding"))
        throw HttpError(411, "send the body uncompressed, with a Content-Length");
      const auto length = parsed.get_header_value<std::uint64_t>("Content-Length");
      body_read_ = length == 0;
      admission_ = handlers_.admit(request, length);
      request.body = read_body(static_cast<Index>(length));
      return handlers_.answer(request);
    } catch (...) {
      return error_response();
    }
  }

  std::string read_body(Index length) {
    std::string body(length, '\0');
    stream_.allow(length);
    while (const Index left = stream_.allowance())
      if (stream_.read(&body[length - left], left) <= 0) fail<BadInput>("the body ended early");
    body_read_ = true;
    return body;
  }

  TlsStream& stream_;
  const HttpHandlers& handlers_;
  bool body_read_ = false;
  std::shared_ptr<void> admission_;
};

// Makes the library's static variables before there are threads. The thread sanitizer cannot see
// their guards, and would report races.
struct Rehearsal : httplib::Server {
  Rehearsal() {
    httplib::detail::BufferStream buffer;
    httplib::Stream& stream = buffer;
    stream.write("GET / HTTP/1.1\r\n\r\n");
    bool closed = false;
    process_request(stream, true, closed, nullptr);
  }
};

struct Connection {
  Descriptor socket;
  std::atomic<bool> finished = false;
  std::jthread thread;
};

}  // namespace

struct HttpsServer::State {
  Descriptor listener;
  HttpHandlers handlers;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{SSL_CTX_new(TLS_server_method()),
                                                            SSL_CTX_free};
  std::list<Connection> connections;
  std::optional<Background> acceptor;

  void serve(Connection& connection) const {
    const int socket = connection.socket.get();
    const int on = 1;
    ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    set_patience(socket, kFirstRequestSeconds);
    try {
      if (TlsStream stream(context.get(), socket); stream.handshake())
        Conversation(stream, handlers).run();
    } catch (const std::exception&) {
      // The library could not parse the request, and the client loses only its connection.
    }
    ::shutdown(socket, SHUT_RDWR);
    connection.finished = true;
  }

  Seconds accept_one() {
    pollfd waiting{listener.get(), POLLIN, 0};
    const bool called = ::poll(&waiting, 1, 1000) > 0;
    connections.remove_if([](const Connection& connection) { return connection.finished.load(); });
    if (!called) return Seconds(0);
    Descriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket) return Seconds(0.01);
    if (connections.size() >= kMostConnections) fail("{} are open already", kMostConnections);
    std::list<Connection> added(1);
    added.front().socket = std::move(socket);
    added.front().thread = std::jthread(&State::serve, this, std::ref(added.front()));
    connections.splice(connections.end(), added);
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
  const Rehearsal rehearsal;
  state_->listener = std::move(listener);
  state_->handlers = std::move(handlers);
  state_->acceptor.emplace("accepting a client", [this] { return state_->accept_one(); });
}

HttpsServer::~HttpsServer() {
  ::shutdown(state_->listener.get(), SHUT_RDWR);
  state_->acceptor.reset();
  for (const auto& connection : state_->connections) ::shutdown(connection.socket.get(), SHUT_RDWR);
  state_->connections.clear();
}

}  // namespace millrace::coordinator
