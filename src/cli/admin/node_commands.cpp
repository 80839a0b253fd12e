#include <arpa/inet.h>
#include <netdb.h>
#include <unistd.h>

#include <array>

#include "base/error.hpp"
#include "base/lean_memory.hpp"
#include "base/machine.hpp"
#include "cli/client_command.hpp"
#include "cli/commands.hpp"
#include "cluster/coordinator/coordinator.hpp"
#include "cluster/coordinator/site.hpp"
#include "cluster/local/local_cluster.hpp"
#include "cluster/worker/worker.hpp"
#include "stepping/fingerprint.hpp"

namespace millrace::inline cli {
namespace {

struct NodeOptions {
  Path cluster;
  Path data;
  std::string name;
  std::string job_to_pause;
  std::string rack;
  std::string host;
  Index port = 0;
  Index threads = available_cores();
  bool is_ephemeral = false;
};

std::string host_name() {
  std::array<char, 256> name{};
  if (::gethostname(name.data(), name.size() - 1) != 0) fail_errno("cannot get the host's name");
  return name.data();
}

// This machine's address on the route to `peer`. Connecting a datagram socket sends nothing.
std::optional<std::string> address_towards(const Address& peer) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(peer.host.c_str(), std::to_string(peer.port).c_str(), &wanted, &found) != 0)
    return std::nullopt;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, ::freeaddrinfo);
  const Descriptor probe(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in own{};
  socklen_t size = sizeof own;
  if (::connect(probe.get(), found->ai_addr, found->ai_addrlen) != 0 ||
      ::getsockname(probe.get(), reinterpret_cast<sockaddr*>(&own), &size) != 0)
    return std::nullopt;
  std::array<char, INET_ADDRSTRLEN> text{};
  return ::inet_ntop(AF_INET, &own.sin_addr, text.data(), text.size());
}

// A loopback address is no use to other machines, so any other route is preferred, and then a name.
std::string own_address(const ClusterSettings& settings) {
  std::optional<std::string> at_home;
  for (const CoordinatorSettings& coordinator : settings.coordinators) {
    const auto address = address_towards(coordinator.nodes);
    if (!address) continue;
    if (!address->starts_with("127.")) return *address;
    const std::string& host = coordinator.nodes.host;
    if (!at_home) at_home = coordinator::is_name_of_a_machine(host) ? host : *address;
  }
  if (!at_home)
    throw BadInput(
        "there is no route to any coordinator; check the network, and that their names have IPv4 "
        "addresses, or give --host");
  return *at_home;
}

void worker(const NodeOptions& options) {
  require_range("--port", options.port, 0, UINT16_MAX - 1);
  require_range("--threads", options.threads, 1, kMostThreads);
  const ClusterFolder cluster = cluster_folder(options.cluster);
  const in_addr_t given =
      options.host.empty() ? INADDR_ANY : ntohl(resolve({options.host, 0}).sin_addr.s_addr);
  // A worker that called 0.0.0.0 would reach itself.
  const std::string known_as = given != INADDR_ANY ? options.host : own_address(cluster.settings());
  const std::string& host = options.host.empty() ? known_as : options.host;
  const bool is_own_name = coordinator::is_name_of_a_machine(host) &&
                           (options.host.empty() || given >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
  return_freed_blocks();
  std::string fingerprint;
  std::uint64_t answer = 0;
  run_in_small_pages([&] {
    answer = known_answers();
    fingerprint = arithmetic_fingerprint();
  });
  run_worker({.cluster = cluster,
              .name = options.name.empty() ? host_name() : options.name,
              .rack = options.rack,
              .data = options.data,
              .host = is_own_name ? "0.0.0.0" : host,
              .known_as = known_as,
              .port = static_cast<std::uint16_t>(options.port),
              .threads = static_cast<int>(options.threads),
              .fingerprint = fingerprint,
              .known_answer = answer,
              .is_ephemeral = options.is_ephemeral});
}

}  // namespace

std::vector<Command> node_commands() {
  const auto options = std::make_shared<NodeOptions>();
  const Option cluster = cluster_option(options->cluster);
  const Option data{"--data", &options->data, "This node's own folder, on a local disk", kRequired};
  return {
      {"coordinator",
       "Run one coordinator of a cluster",
       {cluster,
        data,
        {"--name", &options->name, "As cluster init printed it", kRequired},
        {"--pause", &options->job_to_pause,
         "A job that must not go on when the whole cluster starts"}},
       [options] {
         return_freed_blocks();
         coordinator::run_coordinator({cluster_folder(options->cluster), options->name,
                                       options->data, options->job_to_pause});
       }},
      {"worker",
       "Run one worker of a cluster",
       {cluster,
        data,
        {"--name", &options->name, "Unique in the cluster; by default the host's name"},
        {"--rack", &options->rack, "Shared by machines that can fail together"},
        {"--host", &options->host, "The address to listen on; by default towards the coordinators"},
        {"--port", &options->port, "Listen on this port and the next; by default on free ones"},
        {"--threads", &options->threads, "Threads to compute with; by default one for each core"},
        {"--ephemeral", &options->is_ephemeral,
         "Its disk is lost when it stops, so SIGTERM first copies its data elsewhere"}},
       [options] { worker(*options); }},
  };
}

}  // namespace millrace::inline cli
