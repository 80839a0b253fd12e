#include "messages/switchboard.hpp"

#include <netinet/tcp.h>
#include <sys/resource.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <variant>

namespace millrace::inline messages {
namespace {

using asio::ip::tcp;

// Longer than any pause that must be harmless.
constexpr Seconds kCallersPatience{15};
// After running out of descriptors, say.
constexpr Seconds kAcceptAgainAfter{0.1};
// Between TCP's keep-alives. A coordinator has an idle link from each worker, and whoever uses such
// a link has a limit of its own for the answer. Some firewalls forget a link after four minutes.
constexpr int kIdleSecondsWithTls = 150;
constexpr std::uint8_t kFirstByteOfTls = 0x16;

std::string failure_to_reach(const Address& address, const std::string& error) {
  return error.empty() ? "" : fmt::format("cannot connect to {}: {}", address.text(), error);
}

// Callers that have proved nothing may hold only a share of the process's descriptors.
std::size_t most_unproven_callers() {
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::min<std::size_t>(descriptors.rlim_cur / 4, 4096);
}

}  // namespace

std::string describe(const std::error_code& error) {
  return error == asio::error::eof ? "the peer closed the connection" : error.message();
}

// One connection until its handshake ends. Its pending operations keep it alive.
class Switchboard::Greeting : public std::enable_shared_from_this<Greeting> {
 public:
  using Exchange = std::variant<Handshake, TlsSession>;
  using Done = std::function<void(Socket, Exchange, const Failure&)>;

  Greeting(Socket socket, Exchange exchange, Done done)
      : socket_(std::move(socket)),
        deadline_(socket_.get_executor()),
        exchange_(std::move(exchange)),
        done_(std::move(done)) {}

  void enlist(Greetings& list, std::optional<Seconds> timeout) {
    list_ = &list;
    entry_ = list.insert(list.end(), shared_from_this());
    if (timeout) give_up_after(*timeout);
  }

  // Once it has connected, its deadline is later by `in_queue`.
  void connect(const Address& address, const std::shared_ptr<asio::io_context>& context,
               Seconds in_queue = {}) {
    std::error_code is_a_name;
    const auto number = asio::ip::make_address_v4(address.host, is_a_name);
    if (!is_a_name) return connect(tcp::endpoint(number, address.port), in_queue);
    // Asio would look all names up on one thread, where one that times out holds up the rest.
    auto look_up = [context, address, in_queue, self = shared_from_this()]() mutable {
      std::string error;
      tcp::endpoint endpoint;
      try {
        endpoint = {asio::ip::address_v4(ntohl(resolve(address).sin_addr.s_addr)), address.port};
      } catch (const std::runtime_error& failure) {
        error = failure.what();
      }
      asio::post(*context, [self = std::move(self), endpoint, in_queue, error] {
        if (self->list_ != nullptr)
          error.empty() ? self->connect(endpoint, in_queue) : self->finish(error);
      });
    };
    try {
      std::thread(std::move(look_up)).detach();
    } catch (const std::system_error& error) {
      asio::post(*context, std::bind_front(then([] {}), error.code()));
    }
  }

  // The caller's first byte then says which it speaks.
  void take_tls_too(const ClusterKey& key) { key_for_tls_ = &key; }

  void begin() {
    if (const ClusterKey* const key = std::exchange(key_for_tls_, nullptr))
      return socket_.async_receive(asio::buffer(arrived_, 1), Socket::message_peek,
                                   then([this, key](std::size_t) {
                                     if (arrived_[0] == kFirstByteOfTls)
                                       exchange_ = TlsSession::answerer(*key);
                                     begin();
                                   }));
    tune_connection(socket_.native_handle());
    std::holds_alternative<TlsSession>(exchange_) ? greet_with_tls() : speak();
  }

  void finish(const std::string& error, bool is_for_another_key = false) {
    const auto self = shared_from_this();
    const Done done = std::move(done_);
    Socket socket = std::move(socket_);
    abandon();
    done(std::move(socket), std::move(exchange_), {error, is_for_another_key});
  }

  void abandon() {
    std::error_code ignored;
    socket_.close(ignored);
    deadline_.cancel();
    done_ = nullptr;  // it may own the context, in which a late lookup leaves this for good
    std::exchange(list_, nullptr)->erase(entry_);
  }

 private:
  // A completion handler that goes on with `next` if all is well.
  template <class Next>
  struct Continuation {
    std::shared_ptr<Greeting> self;
    Next next;

    void operator()(const std::error_code& error, const auto&... results) const {
      if (self->list_ == nullptr) return;
      if (error) return self->finish(describe(error));
      next(results...);
    }
  };
  template <class Next>
  Continuation<Next> then(Next next) {
    return {shared_from_this(), std::move(next)};
  }

  void connect(const tcp::endpoint& endpoint, Seconds in_queue) {
    const auto on_connected = [this, in_queue] {
      if (in_queue > Seconds(0))
        give_up_after(deadline_.expiry() - asio::steady_timer::clock_type::now() + in_queue);
      begin();
    };
    socket_.async_connect(endpoint, then(on_connected));
  }

  // In place of any earlier deadline.
  void give_up_after(Seconds timeout) {
    expire_after(deadline_, timeout);
    deadline_.async_wait([self = shared_from_this()](const std::error_code& is_cancelled) {
      if (!is_cancelled && self->list_ != nullptr) self->finish("no answer in time");
    });
  }

  Handshake& handshake() { return std::get<Handshake>(exchange_); }
  TlsSession& tls() { return std::get<TlsSession>(exchange_); }

  void speak() {
    const ByteView output = handshake().output();
    asio::async_write(socket_, asio::buffer(output.data(), output.size()),
                      then([this](std::size_t) { listen(); }));
  }

  void listen() {
    const std::span input = handshake().input();
    asio::async_read(socket_, asio::buffer(input.data(), input.size()),
                     then([this](std::size_t) { advance(); }));
  }

  void advance() {
    try {
      handshake().advance();
    } catch (const LinkError& error) {
      return finish(error.what());
    }
    handshake().done() ? finish("") : speak();
  }

  void greet_with_tls() {
    bool is_done = false;
    try {
      is_done = tls().greet();
    } catch (const LinkError& error) {
      send_if_it_fits(socket_.native_handle(), tls().output());
      return finish(error.what(), dynamic_cast<const AnotherKey*>(&error) != nullptr);
    }
    // Not sooner, since only a keep-alive tells a waiting caller that the peer has been reset.
    if (is_done)
      ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &kIdleSecondsWithTls,
                   sizeof kIdleSecondsWithTls);
    const ByteView output = tls().output();
    asio::async_write(
        socket_, asio::buffer(output.data(), output.size()), then([this, is_done](std::size_t) {
          tls().clear_output();
          if (is_done) return finish(tls().identity() == kNodeIdentity ? "" : "it is not a node");
          socket_.async_read_some(asio::buffer(arrived_), then([this](std::size_t count) {
                                    tls().feed(ByteView(arrived_).first(count));
                                    greet_with_tls();
                                  }));
        }));
  }

  Socket socket_;
  asio::steady_timer deadline_;
  Exchange exchange_;
  std::array<std::uint8_t, 1024> arrived_{};
  const ClusterKey* key_for_tls_ = nullptr;
  Done done_;
  Greetings* list_ = nullptr;  // null once it has ended
  Greetings::iterator entry_;
};

struct Switchboard::Listener {
  tcp::acceptor acceptor;
  asio::steady_timer pause;
  Greeter greeter;
};

Switchboard::Switchboard(ClusterKey key)
    : key_(std::move(key)),
      context_(std::make_shared<asio::io_context>(1)),
      work_(context_->get_executor()),
      thread_([this] { context_->run(); }) {}

Switchboard::~Switchboard() {
  if (thread_.joinable()) stop([] {});
}

void Switchboard::call(const Address& address, const Purpose& purpose, OnCalled done,
                       std::optional<Seconds> timeout) {
  if (stopped_) return;
  const auto greeting = std::make_shared<Greeting>(
      Socket(*context_), Handshake::caller(key_, purpose),
      [done = std::move(done), address](Socket socket, Greeting::Exchange ended,
                                        const Failure& failure) {
        done(std::move(socket),
             failure.why.empty() ? std::get<Handshake>(ended).agreement() : Agreement{},
             failure_to_reach(address, failure.why));
      });
  greeting->enlist(outgoing_, timeout);
  greeting->connect(address, context_);
}

void Switchboard::call_with_tls(const Address& address, Seconds timeout, Seconds in_queue,
                                OnSecured done) {
  if (stopped_) return;
  const auto greeting = std::make_shared<Greeting>(
      Socket(*context_), TlsSession::caller(derive_key(key_, kNodeIdentity)),
      [done = std::move(done), address](Socket socket, Greeting::Exchange ended, Failure failure) {
        failure.why = failure_to_reach(address, failure.why);
        done(std::move(socket), std::get<TlsSession>(std::move(ended)), failure);
      });
  greeting->enlist(outgoing_, timeout);
  greeting->connect(address, context_, in_queue);
}

void Switchboard::answer(Descriptor listener, const OnAnswered& on_answered,
                         const OnSecured& on_secured) {
  const auto done = [on_answered, on_secured](Socket socket, Greeting::Exchange ended,
                                              const Failure& refusal) {
    if (!refusal.why.empty()) return;
    if (auto* const tls = std::get_if<TlsSession>(&ended))
      return on_secured(std::move(socket), std::move(*tls), {});
    on_answered(std::move(socket), std::get<Handshake>(ended).agreement());
  };
  listen(std::move(listener), [this, done, takes_tls = on_secured != nullptr](Socket socket) {
    auto greeting = std::make_shared<Greeting>(std::move(socket), Handshake::answerer(key_), done);
    if (takes_tls) greeting->take_tls_too(key_);
    return greeting;
  });
}

void Switchboard::answer_with_tls(Descriptor listener, const OnSecured& on_secured) {
  const auto done = [on_secured](Socket socket, Greeting::Exchange ended, const Failure& refusal) {
    if (refusal.why.empty())
      on_secured(std::move(socket), std::get<TlsSession>(std::move(ended)), {});
  };
  listen(std::move(listener), [this, done](Socket socket) {
    return std::make_shared<Greeting>(std::move(socket), TlsSession::answerer(key_), done);
  });
}

void Switchboard::listen(Descriptor listener, Greeter greeter) {
  if (stopped_) return;
  listeners_.push_back({tcp::acceptor(*context_, tcp::v4(), listener.release()),
                        asio::steady_timer(*context_), std::move(greeter)});
  listeners_.back().acceptor.non_blocking(true);
  accept_next(listeners_.back());
}

void Switchboard::accept_next(Listener& listener) {
  if (stopped_) return;
  listener.acceptor.async_accept([this, &listener](const std::error_code& error, Socket socket) {
    if (stopped_) return;
    if (error) {
      expire_after(listener.pause, kAcceptAgainAfter);
      return listener.pause.async_wait([this, &listener](auto) { accept_next(listener); });
    }
    // A busy thread's turn can take seconds, so one call a turn would keep thousands out. A
    // handshake takes a few turns, in which it must not be crowded out.
    const std::size_t most = most_unproven_callers();
    std::error_code none_waits;
    for (std::size_t left = most / 16; !none_waits; socket = listener.acceptor.accept(none_waits)) {
      if (incoming_.size() >= most) incoming_.front()->finish("crowded out");
      const auto greeting = listener.greeter(std::move(socket));
      greeting->enlist(incoming_, kCallersPatience);
      greeting->begin();
      if (left-- == 0) break;
    }
    accept_next(listener);
  });
}

void Switchboard::stop(const std::function<void()>& cancel_io) {
  asio::post(*context_, [&] {
    stopped_ = true;
    for (Listener& listener : listeners_) {
      std::error_code ignored;
      listener.acceptor.close(ignored);
      listener.pause.cancel();
    }
    for (Greetings* list : {&outgoing_, &incoming_})
      while (!list->empty()) std::shared_ptr(list->front())->abandon();
    cancel_io();
  });
  work_.reset();
  thread_.join();
}

}  // namespace millrace::inline messages
