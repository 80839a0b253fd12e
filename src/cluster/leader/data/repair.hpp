// Keeping every committed dataset as well protected as the cluster allows.
#pragma once

#include "cluster/leader/data/scrub.hpp"
#include "cluster/leader/state/cluster.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {

class Repairer {
 public:
  explicit Repairer(Cluster& cluster) : cluster_(cluster), scrubber_(cluster) {}

  // Measures each dataset's protection, and sets workers to rebuild or check its shards.
  void on_tick();
  void on_committed();
  void take_report(Worker& worker, const RepairReport& report);

 private:
  struct Aim {
    Protection best;  // that the sites that are not drained allow
    Protection most_kept;
  };

  bool update_nodes();
  void watch_heartbeats();
  void update_room();
  // For the data of a job that has had so many racks.
  Aim aim_for(Index had);
  void inspect(Dataset& dataset);
  bool can_go_on(Dataset& dataset, Rank rank) const;
  Protection goal_for(const Placement& placement) const;
  // Each of these returns whether it has dealt with the shard for now.
  bool rebuild(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings);
  bool adopt_strays(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings);
  bool check(Dataset& dataset, const ShardRecord& shard, const Placement& placement,
             const std::vector<NodeName>& wanted);
  void begin(Worker& runner, Dataset& dataset, ProtectTask task, const Placement& planned);

  Cluster& cluster_;
  Scrubber scrubber_;
  Index health_seen_ = -1;
  Index storage_seen_ = -1;
  double nodes_due_ = 0;
  double settled_at_ = kLongAgo;  // until then, more new workers may be on their way
  Index work_left_ = 0;
  std::map<NodeName, std::string> racks_;  // of every worker that it has known
  std::vector<NodeName> away_;             // down or drained
  std::vector<NodeName> overdue_;
  double overdue_due_ = 0;
  std::vector<StorageNode> up_;
  Sites sites_;  // up, or only just lost
  std::vector<NodeName> targets_;
  std::vector<NodeName> roomy_;  // of those
  Protection even_;              // what even shares on the sites that are not drained give
  std::map<Index, Aim> aims_;
  Aim aim_;                                          // for the dataset that is being inspected
  std::map<NodeName, std::set<DatasetId>> waiting_;  // for a busy worker
};

// What keeps a dataset from being read, as the end of a sentence about it. Nothing if a try might
// succeed.
std::optional<std::string> why_unreadable(const Cluster& cluster, const Dataset& dataset);

}  // namespace millrace::leader
