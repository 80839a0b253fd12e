#include "saving/background.hpp"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

namespace millrace::storage {

// Failure of either call only leaves the priority as it was.

Trial trial_of(const Copy& copy) {
  const char* const every = std::getenv("MILLRACE_SAVE_TRIAL");
  return Trial(every == nullptr ? 0 : copy.shard.dataset.step.value / std::stoll(every) % 6);
}

void lower_thread_priority(const Copy& copy) {
  if (trial_of(copy) == Trial::equal) return;
  const sched_param none{};
  if (trial_of(copy) == Trial::idle) return void(::sched_setscheduler(0, SCHED_IDLE, &none));
  // A save has about ten such threads, so together they still get a third of a busy core.
  constexpr int kNiceness = 13;
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceness);
}

void lower_link_priority(const BlockingLink& link, const Copy& copy) {
  if (const auto rate = static_cast<unsigned>(copy.file_bytes() / 6);
      trial_of(copy) == Trial::paced)
    ::setsockopt(link.descriptor(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
  if (const int bytes = 64 << 10; trial_of(copy) == Trial::narrow)
    ::setsockopt(link.descriptor(), SOL_SOCKET, SO_SNDBUF, &bytes, sizeof bytes);
  const int service = IPTOS_THROUGHPUT;
  ::setsockopt(link.descriptor(), IPPROTO_IP, IP_TOS, &service, sizeof service);
}

}  // namespace millrace::storage
