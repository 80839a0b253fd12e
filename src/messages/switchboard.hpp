// A thread that makes and takes authenticated connections, and then runs their owner's I/O.
// Internal to this layer, since it brings in Asio.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <memory>
#include <thread>

#include "base/clock.hpp"
#include "messages/frame.hpp"
#include "messages/tls.hpp"

namespace millrace::inline messages {

using Socket = asio::ip::tcp::socket;

// Apart from `context` and `stop`, its methods are for its own thread.
class Switchboard {
 public:
  // Solvers greet by handshake.hpp. `error` is empty if the peer holds the key.
  using OnCalled =
      std::function<void(Socket socket, const Agreement& agreed, const std::string& error)>;
  using OnAnswered = std::function<void(Socket socket, const Agreement& agreed)>;

  struct Failure {
    std::string why;  // empty if there is none
    bool is_for_another_key = false;
  };
  // All others speak TLS. Unless there is a failure, the session's handshake has ended.
  using OnSecured =
      std::function<void(Socket socket, std::optional<TlsSession> session, const Failure& failure)>;

  explicit Switchboard(ClusterKey key);
  Switchboard(const Switchboard&) = delete;
  Switchboard& operator=(const Switchboard&) = delete;
  ~Switchboard();

  // Shared, because a socket must not outlive it.
  const std::shared_ptr<asio::io_context>& context() const { return context_; }
  const ClusterKey& key() const { return key_; }

  // Without a `timeout`, it waits for as long as the connection stays open.
  void call(const Address& address, const Purpose& purpose, OnCalled done,
            std::optional<Seconds> timeout = {});
  // The times are as in Network::connect.
  void call_with_tls(const Address& address, Seconds timeout, Seconds in_queue, OnSecured done);
  // Callers that are refused are not reported. With `on_secured`, one that speaks TLS is answered
  // too.
  void answer(Descriptor listener, const OnAnswered& on_answered, const OnSecured& on_secured = {});
  void answer_with_tls(Descriptor listener, const OnSecured& on_secured);

  // Ends all calls silently, runs `cancel_io` on the thread, and waits for the thread to finish.
  void stop(const std::function<void()>& cancel_io);

 private:
  class Greeting;
  struct Listener;
  using Greetings = std::list<std::shared_ptr<Greeting>>;
  using Greeter = std::function<std::shared_ptr<Greeting>(Socket)>;

  void listen(Descriptor listener, Greeter greeter);
  void accept_next(Listener& listener);

  ClusterKey key_;
  std::shared_ptr<asio::io_context> context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_;
  std::list<Listener> listeners_;
  Greetings outgoing_;
  Greetings incoming_;  // oldest first
  bool stopped_ = false;
  std::thread thread_;
};

inline void expire_after(asio::steady_timer& timer, Seconds delay) {
  timer.expires_after(std::chrono::duration_cast<asio::steady_timer::duration>(delay));
}

inline std::array<asio::mutable_buffer, 2> buffers_of(FrameReader& reader) {
  const auto [rest, staging] = reader.space();
  return {asio::buffer(rest.data(), rest.size()), asio::buffer(staging.data(), staging.size())};
}

std::string describe(const std::error_code& error);

}  // namespace millrace::inline messages
