// Keeping every committed dataset as well protected as the cluster allows.
#pragma once

#include "cluster/leader/data/scrub.hpp"
#include "cluster/leader/data/spare_room.hpp"
#include "cluster/leader/state/cluster.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {

class Repairer {
 public:
  explicit Repairer(Cluster& cluster)
      : cluster_(cluster), scrubber_(cluster), in_flight_(cluster) {}

  // Measures each dataset's protection, and sets workers to rebuild or check its shards.
  void on_tick();
  void on_committed();
  void take_report(Worker& worker, const RepairReport& report);

 private:
  // In look-ups of a name.
  static constexpr Index kWorkOfASurvey = 6;  // for each copy of a shard that is troubled
  static constexpr Index kWorkOfAShard = 200;

  struct Aim {
    Protection best;  // that the sites that are not drained allow
    Protection most_kept;
    bool is_stretched = false;  // even shares would give fewer racks
  };

  // The shards of a move that fit at once.
  struct Part {
    std::map<Rank, Placement> plans;
    std::set<NodeName> overfilled;  // by the others
    bool reaches_aim = false;
  };

  bool update_nodes();
  void watch_heartbeats();
  void update_room();
  Aim aim_for(const Dataset& dataset);
  void inspect(Dataset& dataset);
  bool can_go_on(Dataset& dataset, Rank rank) const;
  Protection goal_for(const Placement& placement) const;
  bool must_leave(const Holdings& holdings) const;
  bool needs_a_plan(const Holdings& holdings) const;
  // Whether a task may count on the worker, and whether one on `owner` may call it.
  bool is_fit(const Worker& worker) const;
  bool may_hear(const Worker& owner, const Worker& worker) const;
  RoomOf room_for(const Holdings& holdings, WriteClass purpose) const;
  // Nothing is to be written on those that are `cramped`.
  Means means_for(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings,
                  WriteClass purpose, const std::set<NodeName>& cramped);
  // A *move* gives a new code to those of a dataset's shards that their own cannot protect.
  void tend_moves();
  void plan_move(Dataset& dataset, std::set<NodeName> cramped);
  Part plan_part(Dataset& dataset, std::vector<StorageNode> targets, const Protection& aim,
                 const RoomOf& room, const std::set<NodeName>& cramped);
  void advance_move();
  // Each of these returns whether it has dealt with the shard for now.
  bool rebuild(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings);
  bool carry_out(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings,
                 const Placement& plan, WriteClass purpose);
  bool adopt_strays(Dataset& dataset, const ShardRecord& shard, const Holdings& holdings);
  bool check(Dataset& dataset, const ShardRecord& shard, const Placement& placement,
             const std::vector<NodeName>& wanted);
  // False if the runner is busy. The dataset is then looked at again.
  bool begin(Worker& runner, Dataset& dataset, ProtectTask task, const Placement& planned);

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
  Sites sites_;                       // up, or only just lost
  std::vector<StorageNode> staying_;  // of those, the ones that are not drained
  Targets targets_;
  std::vector<const Worker*> with_room_;  // the workers that have some above their floors
  Targets roomy_;                         // the targets among them
  InFlight in_flight_;
  double moves_from_ = 0;
  bool are_moves_held_ = false;
  std::map<DatasetId, std::set<NodeName>> to_move_;  // with the workers where no fill has fitted
  DatasetId moving_;
  std::map<Rank, Placement> move_;  // of its shards that have yet to begin
  std::map<Index, Aim> aims_;
  Aim aim_;                                          // for the dataset that is being inspected
  std::map<NodeName, std::set<DatasetId>> waiting_;  // for a busy worker
};

// Damaged copies may give every chunk between them, but a disk that has no files gives none.
bool is_worth_reading(const Cluster& cluster, const Dataset& dataset, const ShardRecord& shard);
// Whether the worker can be asked for one more repair.
bool can_take_task(const Worker& worker, const ShardRecord& shard);
// Each change of its record must be stored before the next is planned.
bool is_being_stored(const Cluster& cluster, const Dataset& dataset);
void look_again(Dataset& dataset, double at);

// What keeps a dataset from being read, as the end of a sentence about it. Nothing if a try might
// succeed.
std::optional<std::string> why_unreadable(const Cluster& cluster, const Dataset& dataset);

}  // namespace millrace::leader
