// The one rule for whether data, or a worker's copies of it, may go. They are needed until what
// stays is as safe as they may have been, as far as the listed workers could give that. Retention,
// joins, repairs, drains and removals all ask here.
#pragma once

#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

// Sets what is sure of the data that would stay against all that the other might still give.
class Needs {
 public:
  // `asked` is as from goal_of. Only copies on `sure` count for what stays.
  Needs(const Cluster& cluster, const Protection& asked, std::vector<StorageNode> sure);

  // What must be sure of whatever takes the dataset's place. `had` is the most that it has had, if
  // that is known. Null stands for a built-in start, or a dataset whose manifest is lost.
  Protection wanted_for(const Dataset* dataset, const std::optional<Protection>& had) const;
  bool gives(const Dataset* dataset, const Protection& wanted) const;

 private:
  Protection asked_;
  std::vector<StorageNode> sure_;
  std::vector<StorageNode> listed_;
  Protection most_kept_;
};

// A worker that is up says so itself, once this leader has had its inventory. Records that have
// gone back in time cannot know where a dataset has been moved to since.
bool may_have_files(const Cluster& cluster, const Dataset& dataset, const Worker& worker);
// Whether the worker has a copy that counts, or is being sent one, or may have files that could
// help to make the dataset whole or safe.
bool needs_worker(const Cluster& cluster, const Dataset& dataset, const Worker& worker);

// A dataset of which the worker has files that may yet be wanted, though it has no manifest.
std::optional<DatasetId> needed_without_manifest(const Cluster& cluster, const Worker& worker);

}  // namespace millrace::leader
