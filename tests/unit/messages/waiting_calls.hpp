#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/numbers.hpp"

namespace millrace {

// Connections that the kernel has made, and the program has yet to accept.
inline Index waiting_calls(int listener) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(listener, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_unacked;
}

}  // namespace millrace
