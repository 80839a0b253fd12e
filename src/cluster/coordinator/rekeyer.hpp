// Takes every node through the stages by which node.key is replaced (messages/cluster_key.hpp).
//
// A stage begins only once every listed node has stored the one before. So whatever crashes, no two
// nodes are more than a stage apart. A leader whose own ring is not settled goes on from there.
#pragma once

#include <set>

#include "cluster/coordinator/background.hpp"
#include "cluster/coordinator/election.hpp"
#include "cluster/coordinator/http/https_client.hpp"

namespace millrace::coordinator {

// A coordinator takes the ring that is posted here if that is later, and answers with its own.
inline constexpr std::string_view kRingPath = "/peer/ring";
HttpResponse answer_ring(const IncomingRequest& request, const ClusterKey& key);

// Thread-safe.
class Rekeyer {
 public:
  Rekeyer(const Site& site, const Election& election, Peers& peers);
  ~Rekeyer();

  // Has keys replaced until the cluster has one of that generation. The nodes in `without` are not
  // waited for, while this coordinator leads.
  void ask(Index generation, std::set<NodeName> without);
  // As in docs/development/http-api.md.
  Json progress() const;

 private:
  using Obstacles = std::map<NodeName, std::string>;

  Seconds advance();
  void catch_up();
  void exchange_with(const CoordinatorSettings& other, const KeyRing& ring);
  Obstacles tell_coordinators(const KeyRing& ring);
  Obstacles tell_workers(const KeyRing& ring, const Leadership& leadership);
  bool are_none_awaited(Obstacles obstacles);

  const Site& site_;
  const Election& election_;
  Peers& peers_;
  std::stop_source stop_;

  // These three are the thread's own.
  std::map<NodeName, HttpsClient> others_;
  KeyRing told_of_;
  std::map<NodeName, std::pair<Address, Index>> told_;  // the workers, and pids, that have that

  mutable std::mutex mutex_;
  Index wanted_ = 0;
  std::set<NodeName> without_;
  Obstacles awaited_;
  Index answers_ = 0;

  Background thread_;
};

}  // namespace millrace::coordinator
