// Takes every node through the stages by which node.key is replaced (messages/cluster_key.hpp).
//
// A stage begins only once every listed node has stored the one before. So whatever crashes, no two
// nodes are more than a stage apart. A leader whose own ring is not settled goes on from there.
//
// No coordinator can ask for a ring. It is sent one, once it has proved that it holds one of that
// ring's keys, and it takes none that lacks all of its own.
//
// Whoever has the old key can join as a worker. So the new one goes only to the workers that were
// listed when it was asked for, on the same host and disk, and to those that have it already.
#pragma once

#include <set>

#include "cluster/coordinator/background.hpp"
#include "cluster/coordinator/election.hpp"
#include "cluster/coordinator/http/https_client.hpp"

namespace millrace::coordinator {

inline constexpr std::string_view kRingPath = "/peer/ring";

// Thread-safe.
class Rekeyer {
 public:
  Rekeyer(const Site& site, const Election& election, const Peers& peers);
  ~Rekeyer();

  // Has keys replaced until the cluster has one of that generation. The nodes in `without` are not
  // waited for, and get no new key.
  // If it `admits`, the workers that have joined during an unfinished change get one too.
  void ask(Index generation, std::set<NodeName> without, bool admits);
  // At kRingPath.
  HttpResponse answer_peer(const IncomingRequest& request) const;
  // As in docs/development/http-api.md.
  Json progress() const;

 private:
  using Obstacles = std::map<NodeName, std::string>;

  Seconds advance();
  bool store(const KeyRing& ring);
  // With the nodes that are left out or admitted.
  KeyRing with_orders(KeyRing ring) const;
  void spread();
  void tell_coordinator(const CoordinatorSettings& other, const KeyRing& ring);
  Obstacles tell_coordinators(const KeyRing& ring);
  Obstacles tell_workers(const KeyRing& ring, const Leadership& leadership);
  bool are_none_awaited(Obstacles obstacles);

  const Site& site_;
  const Election& election_;
  const Peers& peers_;
  std::stop_source stop_;

  // These three are the thread's own.
  std::map<NodeName, HttpsClient> others_;
  KeyRing told_of_;
  std::map<NodeName, std::pair<Address, Index>> told_;  // the workers, and pids, that have that

  mutable std::mutex mutex_;
  Index wanted_ = 0;
  std::set<NodeName> without_;
  std::optional<std::set<std::uint64_t>> admitted_;
  Obstacles awaited_;
  Index answers_ = 0;

  Background thread_;
};

}  // namespace millrace::coordinator
