// Restored records still name the snapshots, planes and probes that have been archived since. The
// workers have deleted those, so whatever read them would wait in vain.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// A dataset is given up only if a worker has shown a receipt for it. That its holders lack it
// proves nothing, since it may have been joined or moved onto workers that are off. And it stays
// while it may still be read, as when the workers' folders have been restored too.
class ArchivedSince {
 public:
  // Of every heartbeat on a worker's own link. `is_taken` if it goes on to the table of copies.
  void hear(const Cluster& cluster, const Heartbeat& heartbeat, bool is_taken);
  // Only while the leader is behind no worker.
  void give_up(Cluster& cluster);

 private:
  struct Caller {
    double date = 0;                   // of its last call
    std::vector<DatasetId> inventory;  // sorted
  };

  bool is_gone(const Cluster& cluster, const Dataset& dataset) const;
  bool settle(Cluster& cluster, const Receipt& receipt) const;

  std::set<Receipt> receipts_;  // until they cover nothing that is kept
  // By name and disk: the workers whose inventories the table of copies has yet to take.
  std::map<std::pair<NodeName, std::string>, Caller> callers_;
  double next_look_ = 0;
};

}  // namespace millrace::leader
