// TLS connections that carry whole frames, for control and storage.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <variant>

#include "base/bytes.hpp"
#include "base/clock.hpp"
#include "messages/address.hpp"
#include "messages/tls.hpp"

namespace millrace::inline messages {

inline constexpr Index kLargestFrame = Index{64} << 20;

// A connection that its Network's thread serves. Its methods may be called from any thread.
class Link {
 public:
  struct Handlers {
    std::function<void(Bytes frame)> on_frame;             // an exception from it closes the link
    std::function<void(const std::string& why)> on_close;  // called once, and last
  };

  virtual ~Link() = default;
  // Starts reading. Handlers run on the Network's thread, and are dropped after on_close.
  virtual void start(Handlers handlers) = 0;
  // Queues the frame and returns. Does nothing once the link is closed.
  virtual void send(Bytes frame) = 0;
  // Bytes queued and not yet given to the kernel.
  virtual Index backlog() const = 0;
  // Whether it has closed because the peer that it called holds another key.
  virtual bool has_met_another_key() const = 0;
  // No more frames are delivered. Those already queued still get a moment to leave.
  virtual void close() = 0;
};

// One thread that serves any number of links. No handler runs after its destructor returns.
class Network {
 public:
  explicit Network(ClusterKey key);
  ~Network();

  // Calls `on_link` for each connection whose peer proves that it holds the key.
  void accept(Descriptor listener, std::function<void(std::shared_ptr<Link>)> on_link);
  // Returns at once. Frames may be sent straight away; a failure to connect goes to on_close.
  // If the peer's kernel takes the call within `timeout`, the peer has `in_queue` longer to answer.
  std::shared_ptr<Link> connect(const Address& address, Seconds timeout, Seconds in_queue = {});
  // A link over one end of a socket pair shared with a parent or child, so without a handshake.
  // Or over a connection whose handshake has ended elsewhere, in that session.
  std::shared_ptr<Link> adopt(Descriptor socket, std::optional<TlsSession> tls = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// A node's key, or one that was derived from it.
using LinkKey = std::variant<ClusterKey, TlsKey>;

// The same handshake and frames for a thread that can wait, as bulk transfers do: the kernel's
// flow control holds the sender back. Each call throws LinkError if the peer makes no progress
// for `patience`, or as soon as `stop` is requested.
class BlockingLink {
 public:
  static BlockingLink connect(const Address& address, const LinkKey& key, Seconds patience,
                              const std::stop_token& stop = {});
  // Over a socket from accept(2). The caller may have either kind of key.
  static BlockingLink accepted(Descriptor socket, const ClusterKey& key, Seconds patience,
                               const std::stop_token& stop = {});

  // Of the derived key that the link was opened with, or null if it was the cluster's own.
  const std::string* identity() const {
    return tls_.identity() == kNodeIdentity ? nullptr : &tls_.identity();
  }

  Index generation() const { return tls_.generation(); }

  void send(ByteView frame);
  // Reuses the capacity of `frame`.
  void receive(Bytes& frame, Index largest = kLargestFrame);
  // For socket options, and for shutdown(2) from another thread.
  int descriptor() const { return socket_->descriptor.get(); }

 private:
  struct StoppableSocket {
    StoppableSocket(Descriptor socket, const std::stop_token& token);
    Descriptor descriptor;
    std::stop_token stop;
    std::stop_callback<std::function<void()>> on_stop;
  };

  BlockingLink(Descriptor socket, TlsSession session, Seconds patience,
               const std::stop_token& stop);
  void require_running() const;
  void greet();
  void flush_tls();
  void feed_tls();
  void read(std::span<std::uint8_t> into);
  Index read_some(std::span<std::uint8_t> into);
  void await(short events);

  std::unique_ptr<StoppableSocket> socket_;
  Seconds patience_;
  std::optional<double> deadline_;  // until a caller has proved a key
  TlsSession tls_;
};

}  // namespace millrace::inline messages
