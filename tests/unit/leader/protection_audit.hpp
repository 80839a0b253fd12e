// Holds each job's `protection`, in workers and in racks, against what the disks really have, at
// every tick. Only what the leader cannot know is excused: a restart that it has yet to hear of,
// files that vanish from under a running worker, and the manual's time to notice a stop or a dead
// disk.
#pragma once

#include "cluster/leader/state/records.hpp"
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
    double up_at = 0;     // or else no leader was watching
    double alive_at = 0;  // likewise
  };

  void look_at_disks(bool is_watched);
  bool has_heard_of_every_restart();
  void check(const JobId& job, const Json& status);
  Protection survived_by(const Manifest& manifest) const;

  World& world_;
  std::map<NodeName, Disk> disks_;
  std::map<JobId, DatasetId> starts_;
  std::map<JobId, double> zero_since_;
  bool had_heard_ = false;
  Index term_ = 0;  // of the leader that had
  Index claims_ = 0;
};

}  // namespace millrace::model
