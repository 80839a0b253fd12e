// The background check, which goes round all shards of all datasets. Its place is in the ledger, so
// each leader goes on where the last one stopped.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

class Scrubber {
 public:
  explicit Scrubber(Cluster& cluster) : cluster_(cluster) {}

  // Marks the shards whose turn has come as due, and records those that have had it.
  void on_tick(Index machines);

 private:
  bool is_ripe(const Dataset& dataset) const;
  std::pair<Dataset*, const ShardRecord*> next_after(const std::optional<ShardId>& last) const;
  void record_progress();

  Cluster& cluster_;
  double seconds_ = 0;              // in which every shard is checked once
  std::deque<ScrubPlace> pending_;  // the oldest first
};

}  // namespace millrace::leader
