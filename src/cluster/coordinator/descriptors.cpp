#include "cluster/coordinator/descriptors.hpp"

#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/error.hpp"
#include "base/file.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kForRecords = 48;
constexpr Index kMostConnections = 2000;
// For the API's connections, and the links over which it reads and writes datasets.
constexpr Index kForClients = 3000;

Index worker_links_within(Index limit) {
  return limit - kForRecords - std::min(limit / 4, kForClients);
}

}  // namespace

Index descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) fail_errno("cannot read the limit on open files");
  return static_cast<Index>(limit.rlim_cur);
}

Index most_worker_links() { return worker_links_within(descriptor_limit()); }

// Clients may use what the workers do not, but never keep them all out.
Index most_client_connections() { return std::min(descriptor_limit() / 2, kMostConnections); }

// The kernel gives out the lowest that is free, so all below it are in use.
bool can_spare_a_descriptor() {
  const Descriptor next(::eventfd(0, EFD_CLOEXEC));
  return next && next.get() <= descriptor_limit() - kForRecords;
}

// Every worker calls a new leader itself, before it has a relay.
std::optional<std::string> lack_of_descriptors(Index limit, Index workers) {
  const Index links = workers + workers / 4;
  if (links <= worker_links_within(limit)) return std::nullopt;
  return fmt::format(
      "it may open {} files, which is few for {} workers; raise its limit (ulimit -Hn, or "
      "LimitNOFILE) to {} or more",
      limit, workers, links + kForRecords + kForClients);
}

}  // namespace millrace::coordinator
