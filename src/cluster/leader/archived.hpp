// Restored records still name the snapshots, planes and probes that have been archived since. The
// workers have deleted those, so whatever read them would wait in vain.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// A worker deletes a dataset only when it is told that nothing needs it, and keeps the copies that
// a repair has moved. So one that has obeyed newer records, and lacks a copy on the disk that these
// records name, was told so.
//
// Its word is stored, since it testifies only once and the others may call a later leader. But its
// folder may be restored, and so may records from before its copy was repaired. So a word counts
// only while that worker is calling, and has shown this leader that it still lacks the copy.
class ArchivedSince {
 public:
  // Of every heartbeat, before `hear`.
  void note_call(Cluster& cluster, const Heartbeat& heartbeat);
  // For every lease.
  void note_presence(const Cluster& cluster, const WorkerInfo& info);
  // Of a worker that has obeyed records that the cluster lacks.
  void hear(const Cluster& cluster, const Heartbeat& heartbeat);
  // While the loss of those records stands accepted, which began that era.
  void give_up(Cluster& cluster);

 private:
  struct Caller {
    std::string boot_id;
    double date = 0;  // of its last call
    bool has_testified = false;
    std::vector<DatasetId> joined;  // the joined datasets in its last inventory
  };

  void retract(const NodeName& name);
  void check_stored_words(Cluster& cluster, const Heartbeat& heartbeat);
  void store_deleters(Cluster& cluster);
  void note_joined(const Heartbeat& heartbeat);
  bool may_have_been_joined(Cluster& cluster, const Dataset& records);
  bool was_deleted(const DatasetId& id, const DatasetRecord& record) const;

  std::map<std::pair<NodeName, std::string>, Caller> heard_;  // by name and disk
  std::map<DatasetId, std::set<NodeName>> deleted_by_;        // until that is in the records
  std::map<DatasetId, std::set<NodeName>> lacked_by_;         // as those callers have shown
  std::optional<std::set<DatasetId>> with_deleters_;          // nothing until the first inventory
  std::set<DatasetId> moved_;  // to a worker that the records do not name
  bool has_news_ = false;
  double next_look_ = std::numeric_limits<double>::infinity();  // even without news
};

}  // namespace millrace::leader
