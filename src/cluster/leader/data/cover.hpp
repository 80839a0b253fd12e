// Which workers' copies of a fallback add nothing to a job's later datasets.
#pragma once

#include "cluster/leader/state/cluster.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {

// A worker is *covered* if each loss that would leave one of the added datasets unreadable also
// takes that worker's disk. So nothing on that disk could help after such a loss. The losses that
// count are those that `wanted` names.
class Cover {
 public:
  Cover(const Cluster& cluster, const Protection& wanted);

  // Only its checked copies on workers that are up count. Null stands for one that is lost.
  void add(const Dataset* dataset);
  bool includes(const Worker& worker) const;

 private:
  void add(const Placement& shard);

  Protection wanted_;
  Sites up_;
  // If some shard survives too few workers: those that have a whole copy of each such shard.
  std::optional<std::set<NodeName>> whole_on_;
  // Those that are part of every fatal loss of racks, if any such loss is to be survived.
  std::optional<std::set<std::string>> fatal_racks_;
};

}  // namespace millrace::leader
