// Restored records still name the snapshots, planes and probes that have been archived since. The
// workers have deleted those, so whatever read them would wait in vain.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

// A worker deletes a dataset only when it is told that nothing needs it, and keeps the copies that
// a repair has moved. So one that has obeyed newer records, and lacks a copy on the disk that these
// records name, was told so.
class ArchivedSince {
 public:
  // Of every heartbeat, before `hear`.
  void note_call(const Cluster& cluster, const WorkerInfo& info);
  // Of a worker that has obeyed records that the cluster lacks.
  void hear(const Cluster& cluster, const Heartbeat& heartbeat);
  // Once the loss of those records has been accepted, which began that era.
  void give_up(Cluster& cluster, Index era);

 private:
  struct Caller {
    std::string boot_id;
    double date = 0;  // of its last call
  };

  void retract(const NodeName& name);
  void store_deleters(Cluster& cluster, Index era);

  std::map<std::pair<NodeName, std::string>, Caller> heard_;  // by name and disk
  std::map<DatasetId, std::set<NodeName>> deleted_by_;        // until that is in the records
  std::set<DatasetId> moved_;  // to a worker that the records do not name
  bool has_news_ = false;
};

}  // namespace millrace::leader
