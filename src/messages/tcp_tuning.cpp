#include "messages/tcp_tuning.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/file.hpp"

namespace millrace::inline messages {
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

constexpr int kBufferBytes = 4 << 20;

void ask_for_buffer(int socket, int option) {
  ::setsockopt(socket, SOL_SOCKET, option, &kBufferBytes, sizeof kBufferBytes);
}

// Asking turns off the kernel's own sizing, which is better than a request cut down to its limit.
bool grants_buffer(int option) {
  const Descriptor probe(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ask_for_buffer(probe.get(), option);
  int granted = 0;
  socklen_t size = sizeof granted;
  ::getsockopt(probe.get(), SOL_SOCKET, option, &granted, &size);
  return granted >= kBufferBytes;
}

}  // namespace

void tune_for_bursts(int socket) {
  static const bool for_sending = grants_buffer(SO_SNDBUF);
  static const bool for_receiving = grants_buffer(SO_RCVBUF);
  if (for_sending) ask_for_buffer(socket, SO_SNDBUF);
  if (for_receiving) ask_for_buffer(socket, SO_RCVBUF);
}

void set_low_water_mark(int socket, Index bytes) {
  const auto mark = static_cast<int>(bytes);
  ::setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &mark, sizeof mark);
}

void prefer_short_turns() {
  const SchedulerRequest wanted{.nice = ::getpriority(PRIO_PROCESS, 0),
                                .turn_nanoseconds = 100'000};
  ::syscall(SYS_sched_setattr, 0, &wanted, 0);
}

TcpProgress progress_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {static_cast<Index>(info.tcpi_bytes_received),
          static_cast<Index>(info.tcpi_bytes_acked),
          1e-6 * static_cast<double>(info.tcpi_busy_time - info.tcpi_rwnd_limited),
          info.tcpi_segs_out,
          info.tcpi_segs_out - info.tcpi_data_segs_out,
          static_cast<Index>(info.tcpi_bytes_retrans)};
}

}  // namespace millrace::inline messages
