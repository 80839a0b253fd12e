// The workers' records are stored as a whole list, and a short one of changes to that. Otherwise
// each worker that came or went would cost megabytes on a large cluster.
#pragma once

#include "cluster/leader/state/boundary.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

inline constexpr std::string_view kRosterChangesKey = "roster-changes";

void load_roster(Cluster& cluster, const StoredState& stored);

class RosterWriter {
 public:
  // Adds at most two entries.
  void write(const Cluster& cluster, Batch& batch);

 private:
  std::optional<std::vector<WorkerRecord>> changes(const Cluster& cluster) const;

  std::vector<WorkerRecord> whole_;  // as this leader last wrote it, by name
  std::size_t changes_written_ = 0;  // since then
};

}  // namespace millrace::leader
