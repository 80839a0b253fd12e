#include "saving/background.hpp"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

namespace millrace::storage {
namespace {

// A save has about ten such threads, so together they still get a third of a busy core.
constexpr int kNiceness = 13;

constexpr double kLongestSpreadSeconds = 6;
constexpr double kLeastBytesPerSecond = 35e6;  // a third of a gigabit link

}  // namespace

// Failure of either of these only leaves the priority as it was.
void lower_thread_priority() { ::setpriority(PRIO_PROCESS, ::gettid(), kNiceness); }

void lower_link_priority(const BlockingLink& link) {
  const int service = IPTOS_THROUGHPUT;
  ::setsockopt(link.descriptor(), IPPROTO_IP, IP_TOS, &service, sizeof service);
}

bool leaves_the_machine(const BlockingLink& link) {
  sockaddr_in own{};
  sockaddr_in peer{};
  socklen_t size = sizeof own;
  ::getsockname(link.descriptor(), reinterpret_cast<sockaddr*>(&own), &size);
  ::getpeername(link.descriptor(), reinterpret_cast<sockaddr*>(&peer), &size);
  return own.sin_addr.s_addr != peer.sin_addr.s_addr;
}

Pace::Pace(Index total_bytes)
    : bytes_per_second_(std::max(static_cast<double>(total_bytes) / kLongestSpreadSeconds,
                                 kLeastBytesPerSecond)) {}

void Pace::wait_to_send(Index bytes) {
  std::this_thread::sleep_for(Seconds(next_ - monotonic_seconds()));
  next_ += static_cast<double>(bytes) / bytes_per_second_;
}

}  // namespace millrace::storage
