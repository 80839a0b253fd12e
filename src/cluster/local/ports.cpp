#include "cluster/local/ports.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <random>
#include <thread>

#include "base/clock.hpp"
#include "base/error.hpp"

namespace millrace::inline local {
namespace {

// Below the ports that systems give to outgoing connections, which begin at 16384 on some.
constexpr int kLowestPort = 10'000;
constexpr int kHighestPort = 16'000;

}  // namespace

CoordinatorSettings coordinator_at(std::string name, std::string rack, const Address& first) {
  const auto port = [&](int offset) {
    return Address{first.host, static_cast<std::uint16_t>(first.port + offset)};
  };
  return {std::move(name), std::move(rack), port(0), port(1), port(2), port(3)};
}

bool PortClaims::claim(std::uint16_t first) {
  // An abstract socket's name is exclusive, has the same scope as a port, and goes with its owner.
  Descriptor claim(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!claim) fail_errno("cannot make a socket");
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(name.sun_path + 1, "millrace-ports-{}", first);
  if (::bind(claim.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return false;
  try {
    for (int port = first; port < first + kCoordinatorPorts; ++port)
      listen_on({kLoopback, static_cast<std::uint16_t>(port)});
  } catch (const std::runtime_error&) {
    return false;
  }
  claims_.push_back(std::move(claim));
  return true;
}

bool PortClaims::reclaim(std::uint16_t first, double patience_seconds) {
  const double deadline = monotonic_seconds() + patience_seconds;
  for (; !claim(first); std::this_thread::sleep_for(Seconds(0.05)))
    if (monotonic_seconds() >= deadline) return false;
  return true;
}

std::uint16_t PortClaims::claim_any() {
  std::random_device random;
  std::uniform_int_distribution block(kLowestPort / kCoordinatorPorts,
                                      kHighestPort / kCoordinatorPorts);
  for (int tries = 0; tries < 1000; ++tries) {
    const auto first = static_cast<std::uint16_t>(block(random) * kCoordinatorPorts);
    if (claim(first)) return first;
  }
  fail("cannot listen on {} at any port from {} to {}", kLoopback, kLowestPort, kHighestPort);
}

}  // namespace millrace::inline local
