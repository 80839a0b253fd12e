// The room that background work may take. Protection beyond full takes a new code or more than even
// shares only in *spare* room: that which leaves a quarter of the disk's room for copies free.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

using RoomOf = std::function<Index(const Worker&)>;

Index spare_bytes(const Worker& worker);

// What brings a job's new shards on `nodes` up to its goal, if each may come to `shard_bytes`.
Stretch stretch_for(const Cluster& cluster, const Job& job, std::span<const StorageNode> nodes,
                    Index shard_bytes);

// By worker.
using Loads = std::map<NodeName, Index>;
// The bytes of those copies of `plan` that `sound` lacks.
Loads loads_of(const Placement& plan, const Placement& sound, Index shard_bytes);

// The bytes of repairs that have begun too lately to show in the workers' reports.
class InFlight {
 public:
  explicit InFlight(const Cluster& cluster) : cluster_(cluster) {}

  void add(const Loads& loads);
  // The workers whose disks would have to take more than `room`, with what is in flight.
  std::set<NodeName> overfilled_by(const Loads& loads, const RoomOf& room);
  bool is_empty();

 private:
  void age();

  const Cluster& cluster_;
  std::array<std::unordered_map<std::string, Index>, 2> by_disk_;  // of this period and the last
  double period_ends_ = 0;
};

}  // namespace millrace::leader
