#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include "messages/frame.hpp"
#include "messages/link.hpp"

namespace millrace::inline messages {
namespace {

// Waiting in slices means that a pause of this process uses up only one of them.
constexpr Seconds kLongestSlice{0.25};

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

BlockingLink BlockingLink::connect(const Address& address, const ClusterKey& key, Seconds patience,
                                   const std::stop_token& stop) {
  try {
    const sockaddr_in endpoint = resolve(address);
    BlockingLink link(new_tcp_socket(), patience, stop);
    const auto* peer = reinterpret_cast<const sockaddr*>(&endpoint);
    // The first write waits for the connection, and reports its failure.
    if (::connect(link.descriptor(), peer, sizeof endpoint) != 0 && errno != EINPROGRESS)
      throw LinkError(describe(errno));
    link.greet(Handshake::caller(key));
    return link;
  } catch (const std::runtime_error& error) {
    fail<LinkError>("cannot connect to {}: {}", address.text(), error.what());
  }
}

BlockingLink BlockingLink::accepted(Descriptor socket, const ClusterKey& key, Seconds patience,
                                    const std::stop_token& stop) {
  BlockingLink link(std::move(socket), patience, stop);
  link.greet(Handshake::answerer(key));
  return link;
}

void BlockingLink::send(ByteView frame) {
  FrameHeader header(std::ssize(frame));
  write(header.bytes(), frame.first(header.size(kLargestFrame)));
}

void BlockingLink::receive(Bytes& frame) {
  FrameHeader header;
  read(header.bytes());
  frame.resize(header.size(kLargestFrame));
  read(frame);
}

void BlockingLink::require_running() const {
  if (socket_->stop.stop_requested()) throw LinkError("cancelled");
}

void BlockingLink::greet(Handshake handshake) {
  for (; !handshake.done(); handshake.advance()) {
    write(handshake.output());
    read(handshake.input());
  }
  if (handshake.purpose() != Purpose{}) throw LinkError("the peer called the wrong port");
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
    require_running();
    const ssize_t count = ::recv(descriptor(), into.data(), into.size(), 0);
    if (count == 0) throw LinkError("the peer closed the connection");
    if (count > 0) {
      into = into.subspan(count);
    } else {
      if (!would_block()) throw LinkError(describe(errno));
      await(POLLIN);
    }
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
