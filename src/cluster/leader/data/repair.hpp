// Keeping every committed dataset as well protected as the cluster allows.
#pragma once

#include "cluster/leader/cluster.hpp"

namespace millrace::leader {

class Repairer {
 public:
  explicit Repairer(Cluster& cluster) : cluster_(cluster) {}

  // Measures each dataset's protection, and sets workers to rebuild or scrub its shards.
  void on_tick();
  void on_committed();
  void take_report(Worker& worker, const RepairReport& report);

 private:
  Protection shown_protection(const Dataset& dataset) const;
  bool update_nodes();
  void inspect(Dataset& dataset);
  void scrub(Dataset& dataset);
  Placement best_placement(const ShardRecord& shard) const;
  void begin(Dataset& dataset, const ShardRecord& shard, const Placement& placement);

  Cluster& cluster_;
  Index health_seen_ = -1;
  Index storage_seen_ = -1;
  double nodes_due_ = 0;
  Index work_left_ = 0;
  double scrub_seconds_ = 0;  // in which every shard is checked once
  std::vector<StorageNode> up_;
  std::vector<StorageNode> keepers_;  // whose copies need not move: up, or only just lost
  std::map<NodeName, std::set<DatasetId>> waiting_;  // for a busy worker
  std::set<NodeName> is_keeper_;
  std::set<NodeName> is_storage_;
};

// The nodes that are not up, of a shard that cannot be read without them; else nothing.
std::set<NodeName> missing_nodes(const Cluster& cluster, const Manifest& manifest);

}  // namespace millrace::leader
