#include "saving/background.hpp"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

namespace millrace::storage {
namespace {

// A save has about ten such threads, so together they still get a third of a busy core.
constexpr int kNiceness = 13;

}  // namespace

// Failure of either of these only leaves the priority as it was.
void lower_thread_priority() { ::setpriority(PRIO_PROCESS, ::gettid(), kNiceness); }

void lower_link_priority(const BlockingLink& link) {
  const int service = IPTOS_THROUGHPUT;
  ::setsockopt(link.descriptor(), IPPROTO_IP, IP_TOS, &service, sizeof service);
}

}  // namespace millrace::storage
