#include "messages/address.hpp"

#include <netdb.h>
#include <netinet/tcp.h>

#include <charconv>
#include <memory>

#include "base/json.hpp"

namespace millrace::inline messages {
namespace {

// An option that a kernel lacks only costs speed, so failures are ignored.
void set_option(int socket, int level, int option, int value) {
  ::setsockopt(socket, level, option, &value, sizeof value);
}

}  // namespace

Address Address::parse(std::string_view text) {
  if (const std::size_t colon = text.find(':'); colon != text.npos && colon > 0) {
    std::uint16_t port = 0;
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, port);
    if (error == std::errc{} && stop == end) return {std::string(text.substr(0, colon)), port};
  }
  fail<BadInput>("\"{}\" is not an address; write HOST:PORT, such as 10.0.0.5:7400", text);
}

std::string Address::text() const { return fmt::format("{}:{}", host, port); }

void to_json(Json& json, const Address& value) { json = value.text(); }
void from_json(const Json& json, Address& value) {
  const auto& text = json.get_ref<const std::string&>();
  value = text == Address().text() ? Address() : Address::parse(text);
}

sockaddr_in resolve(const Address& address) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(address.host.c_str(), nullptr, &wanted, &found); error != 0)
    fail("cannot find an IPv4 address of the host \"{}\": {}", address.host, ::gai_strerror(error));
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(found, ::freeaddrinfo);
  sockaddr_in endpoint = *reinterpret_cast<const sockaddr_in*>(found->ai_addr);
  endpoint.sin_port = htons(address.port);
  return endpoint;
}

Descriptor new_tcp_socket() {
  Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket) fail_errno("cannot open a socket");
  return socket;
}

std::array<Descriptor, 2> socket_pair(int type) {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0)
    fail_errno("cannot make a socket pair");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

Descriptor listen_on(const Address& address) {
  const sockaddr_in endpoint = resolve(address);
  Descriptor socket = new_tcp_socket();
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&endpoint), sizeof endpoint) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0)
    fail_errno("cannot listen on {}", address.text());
  return socket;
}

std::uint16_t port_of(const Descriptor& socket) {
  sockaddr_in endpoint{};
  socklen_t size = sizeof endpoint;
  if (::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&endpoint), &size) != 0)
    fail_errno("cannot read a socket's port");
  return ntohs(endpoint.sin_port);
}

void tune_connection(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  // Only a probe tells a worker that waits in a coordinator's queue that this machine was reset. It
  // must learn that before the next leader gives it up.
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 5);
}

void send_if_it_fits(int socket, ByteView bytes) {
  ::send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace millrace::inline messages
