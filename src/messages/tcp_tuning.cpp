#include "messages/tcp_tuning.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

namespace millrace {
namespace {

// The argument of sched_setattr(2), whose header clashes with the C library's.
struct SchedulerRequest {
  std::uint32_t size = sizeof(SchedulerRequest);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t turn_nanoseconds = 0;
  std::uint64_t deadline = 0;
  std::uint64_t period = 0;
};

bool tried(char letter) {
  static const char* const letters = std::getenv("MILLRACE_TCP_TRIAL");
  return std::string_view(letters != nullptr ? letters : "ls").find(letter) !=
         std::string_view::npos;
}

}  // namespace

void tune_for_bursts(int socket) {
  constexpr std::string_view kControl = "reno";
  if (tried('r'))
    ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kControl.data(), kControl.size());
  const int size = 4 << 20;
  if (tried('b')) ::setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
  if (tried('c')) ::setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &size, sizeof size);
}

void set_low_water_mark(int socket, Index bytes) {
  const auto mark = static_cast<int>(bytes);
  if (tried('l')) ::setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
}

void prefer_short_turns() {
  const SchedulerRequest wanted{.nice = ::getpriority(PRIO_PROCESS, 0),
                                .turn_nanoseconds = 100'000};
  if (tried('s')) ::syscall(SYS_sched_setattr, 0, &wanted, 0);
}

TcpProgress progress_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {static_cast<Index>(info.tcpi_bytes_received), static_cast<Index>(info.tcpi_bytes_acked),
          1e-6 * static_cast<double>(info.tcpi_busy_time - info.tcpi_rwnd_limited)};
}

}  // namespace millrace
