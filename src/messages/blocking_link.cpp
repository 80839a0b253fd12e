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

BlockingLink::BlockingLink(Descriptor socket, Seconds patience, const std::stop_token& stop)
    : socket_(std::make_unique<StoppableSocket>(std::move(socket), stop)), patience_(patience) {
  ::fcntl(descriptor(), F_SETFL, O_NONBLOCK);
  tune_connection(descriptor());
}

BlockingLink BlockingLink::connect(const Address& address, const LinkKey& key, Seconds patience,
                                   const std::stop_token& stop) {
  try {
    const sockaddr_in endpoint = resolve(address);
    BlockingLink link(new_tcp_socket(), patience, stop);
    const auto* peer = reinterpret_cast<const sockaddr*>(&endpoint);
    // The first write waits for the connection, and reports its failure.
    if (::connect(link.descriptor(), peer, sizeof endpoint) != 0 && errno != EINPROGRESS)
      throw LinkError(describe(errno));
    if (const auto* const derived = std::get_if<TlsKey>(&key))
      link.greet(TlsSession::caller(*derived));
    else
      link.greet(Handshake::caller(std::get<ClusterKey>(key)));
    return link;
  } catch (const std::runtime_error& error) {
    fail<LinkError>("cannot connect to {}: {}", address.text(), error.what());
  }
}

BlockingLink BlockingLink::accepted(Descriptor socket, const ClusterKey& key, Seconds patience,
                                    const std::stop_token& stop) {
  BlockingLink link(std::move(socket), patience, stop);
  constexpr double kGreetingSeconds = 14;
  link.deadline_ = monotonic_seconds() + kGreetingSeconds;
  std::uint8_t first = 0;
  link.read_some({&first, 1}, MSG_PEEK);
  if (is_tls_opening(first))
    link.greet(TlsSession::answerer(key));
  else
    link.greet(Handshake::answerer(key));
  link.deadline_.reset();
  return link;
}

void BlockingLink::send(ByteView frame) {
  FrameHeader header(std::ssize(frame));
  frame = frame.first(header.size(kLargestFrame));
  if (!tls_) return write(header.bytes(), frame);
  tls_->encrypt(header.bytes());
  tls_->encrypt(frame);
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

void BlockingLink::greet(Handshake handshake) {
  for (; !handshake.done(); handshake.advance()) {
    write(handshake.output());
    read(handshake.input());
  }
  if (handshake.purpose() != Purpose{}) throw LinkError("the peer called the wrong port");
}

void BlockingLink::greet(TlsSession session) {
  for (tls_ = std::move(session); !tls_->greet(); feed_tls()) flush_tls();
  flush_tls();
}

// A frame leaves in one call, where the library would make a packet of each 16 KiB.
void BlockingLink::flush_tls() {
  write(tls_->output());
  tls_->clear_output();
}

void BlockingLink::feed_tls() {
  std::array<std::uint8_t, kLargestTlsRead> arrived;
  tls_->feed(ByteView(arrived).first(read_some(arrived)));
}

void BlockingLink::write(ByteView head, ByteView body) {
  while (!head.empty() || !body.empty()) {
    require_running();
    std::array parts{iovec{const_cast<std::uint8_t*>(head.data()), head.size()},
                     iovec{const_cast<std::uint8_t*>(body.data()), body.size()}};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    const ssize_t count = ::sendmsg(descriptor(), &message, MSG_NOSIGNAL);
    if (count < 0) {
      if (!would_block()) throw LinkError(describe(errno));
      await(POLLOUT);
      continue;
    }
    const std::size_t from_head = std::min<std::size_t>(count, head.size());
    head = head.subspan(from_head);
    body = body.subspan(count - from_head);
  }
}

void BlockingLink::read(std::span<std::uint8_t> into) {
  while (!into.empty()) {
    const Index count = tls_ ? tls_->decrypt(into) : read_some(into);
    if (count == 0) feed_tls();
    into = into.subspan(count);
  }
}

Index BlockingLink::read_some(std::span<std::uint8_t> into, int flags) {
  for (;; await(POLLIN)) {
    require_running();
    const ssize_t count = ::recv(descriptor(), into.data(), into.size(), flags);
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
