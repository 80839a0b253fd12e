#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/clock.hpp"
#include "messages/frame.hpp"
#include "messages/link.hpp"

namespace millrace::inline messages {
namespace {

// Waiting in slices means that a pause of this process uses up only one of them.
constexpr Seconds kLongestSlice{0.25};
constexpr std::size_t kLargestTlsRead = 128 << 10;

std::string describe(int error) { return std::generic_category().message(error); }

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

BlockingLink::StoppableSocket::StoppableSocket(Descriptor socket, const std::stop_token& token)
    : descriptor(std::move(socket)),
      stop(token),
      on_stop(token, [this] { ::shutdown(descriptor.get(), SHUT_RDWR); }) {}

BlockingLink::BlockingLink(Descriptor socket, TlsSession session, Seconds patience,
                           const std::stop_token& stop)
    : socket_(std::make_unique<StoppableSocket>(std::move(socket), stop)),
      patience_(patience),
      tls_(std::move(session)) {
  ::fcntl(descriptor(), F_SETFL, O_NONBLOCK);
  tune_connection(descriptor());
}

BlockingLink BlockingLink::connect(const Address& address, const LinkKey& key, Seconds patience,
                                   const std::stop_token& stop) {
  try {
    const sockaddr_in endpoint = resolve(address);
    const auto* const own = std::get_if<ClusterKey>(&key);
    const TlsKey derived = own != nullptr ? derive_key(*own, kNodeIdentity) : std::get<TlsKey>(key);
    BlockingLink link(new_tcp_socket(), TlsSession::caller(derived), patience, stop);
    const auto* peer = reinterpret_cast<const sockaddr*>(&endpoint);
    // The first write waits for the connection, and reports its failure.
    if (::connect(link.descriptor(), peer, sizeof endpoint) != 0 && errno != EINPROGRESS)
      throw LinkError(describe(errno));
    link.greet();
    return link;
  } catch (const std::runtime_error& error) {
    fail<LinkError>("cannot connect to {}: {}", address.text(), error.what());
  }
}

BlockingLink BlockingLink::accepted(Descriptor socket, const ClusterKey& key, Seconds patience,
                                    const std::stop_token& stop) {
  BlockingLink link(std::move(socket), TlsSession::answerer(key), patience, stop);
  constexpr double kGreetingSeconds = 14;
  link.deadline_ = monotonic_seconds() + kGreetingSeconds;
  link.greet();
  link.deadline_.reset();
  return link;
}

void BlockingLink::send(ByteView frame) {
  FrameHeader header(std::ssize(frame));
  frame = frame.first(header.size(kLargestFrame));
  tls_.encrypt(header.bytes());
  tls_.encrypt(frame);
  flush_tls();
}

void BlockingLink::receive(Bytes& frame, Index largest) {
  FrameHeader header;
  read(header.bytes());
  frame.resize(header.size(largest));
  read(frame);
}

void BlockingLink::require_running() const {
  if (deadline_ && monotonic_seconds() > *deadline_)
    throw LinkError("the caller proved no key in time");
  if (socket_->stop.stop_requested()) throw LinkError("cancelled");
}

void BlockingLink::greet() {
  try {
    for (; !tls_.greet(); feed_tls()) flush_tls();
  } catch (const LinkError&) {
    send_if_it_fits(descriptor(), tls_.output());
    throw;
  }
  flush_tls();
}

// A frame leaves in one call, where the library would make a packet of each 16 KiB.
void BlockingLink::flush_tls() {
  for (ByteView rest = tls_.output(); !rest.empty();) {
    require_running();
    const ssize_t count = ::send(descriptor(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (count >= 0) {
      rest = rest.subspan(count);
    } else {
      if (!would_block()) throw LinkError(describe(errno));
      await(POLLOUT);
    }
  }
  tls_.clear_output();
}

void BlockingLink::feed_tls() {
  std::array<std::uint8_t, kLargestTlsRead> arrived;
  tls_.feed(ByteView(arrived).first(read_some(arrived)));
}

void BlockingLink::read(std::span<std::uint8_t> into) {
  while (!into.empty()) {
    const Index count = tls_.decrypt(into);
    if (count == 0) feed_tls();
    into = into.subspan(count);
  }
}

Index BlockingLink::read_some(std::span<std::uint8_t> into) {
  for (;; await(POLLIN)) {
    require_running();
    const ssize_t count = ::recv(descriptor(), into.data(), into.size(), 0);
    if (count > 0) return count;
    if (count == 0) throw LinkError("the peer closed the connection");
    if (!would_block()) throw LinkError(describe(errno));
  }
}

void BlockingLink::await(short events) {
  pollfd wanted{descriptor(), events, 0};
  for (Seconds left = patience_; left.count() > 0; left -= kLongestSlice) {
    require_running();
    const auto slice = std::chrono::ceil<std::chrono::milliseconds>(std::min(left, kLongestSlice));
    if (::poll(&wanted, 1, static_cast<int>(slice.count())) > 0) return;
  }
  fail<LinkError>("the peer made no progress for {:g} s", patience_.count());
}

}  // namespace millrace::inline messages
