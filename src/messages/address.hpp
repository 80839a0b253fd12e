// Where a node listens.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/file.hpp"
#include "base/json_fwd.hpp"

namespace millrace::inline messages {

struct Address {
  std::string host;  // a name or an IPv4 address
  std::uint16_t port = 0;

  // From "host:port". Throws BadInput.
  static Address parse(std::string_view text);
  std::string text() const;
  auto operator<=>(const Address&) const = default;
};

MILLRACE_HAS_JSON(Address);  // as "host:port"

// A listening TCP socket that can be bound again at once after a crash. Port 0 takes a free one.
Descriptor listen_on(const Address& address);
std::uint16_t port_of(const Descriptor& socket);
// Two local sockets that are joined. `type` is as for socket(2).
std::array<Descriptor, 2> socket_pair(int type);

// May wait for a name server.
sockaddr_in resolve(const Address& address);
Descriptor new_tcp_socket();
// Small writes leave at once, and an idle connection to a vanished machine closes within a minute.
void tune_connection(int socket);
// For last words. It neither waits nor fails.
void send_if_it_fits(int socket, ByteView bytes);

}  // namespace millrace::inline messages
