// Holds each job's `protection` against what the disks really have, at every tick. Only what the
// leader cannot know is excused: a restart that it has yet to hear of, and files that vanish from
// under a running worker.
#pragma once

#include "cluster/leader/records.hpp"
#include "leader/world.hpp"

namespace millrace::model {

// Null unless the job has a start field, and that is still stored.
const Manifest* start_of(const Store& store, const JobId& job);
// Nothing once the job has been deleted.
std::optional<leader::Progress> progress_of(const Store& store, const JobId& job);

class ProtectionAudit {
 public:
  explicit ProtectionAudit(World& world);

  // How many claims to survive a loss have been found true.
  Index claims() const { return claims_; }

 private:
  struct Disk {
    Index pid = 0;
    std::set<CopyId> copies;
    std::set<CopyId> vanished;
  };

  void look_at_disks();
  bool has_heard_of_every_restart();
  void check(const JobId& job);
  Index losses_survived(const Manifest& manifest) const;
  Index losses_survived(const DatasetId& id, const ShardRecord& shard) const;

  World& world_;
  std::map<NodeName, Disk> disks_;
  std::map<JobId, DatasetId> starts_;
  std::map<JobId, leader::SavePoint> last_saves_;
  bool had_heard_ = false;
  Index term_ = 0;  // of the leader that had
  Index claims_ = 0;
};

}  // namespace millrace::model
