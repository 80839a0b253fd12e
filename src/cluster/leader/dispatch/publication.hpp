// One job's sheet and posts, as its durable record has them. Refreshing them takes time in
// proportion to the job, but only what has changed is encoded again, or sent.
#pragma once

#include <unordered_map>

#include "cluster/leader/dispatch/sources.hpp"
#include "cluster/leader/state/cluster.hpp"

namespace millrace::leader {

class Publication {
 public:
  struct Posted {
    std::string boot_id;
    bool has_first_rank = false;
    Page page;
    Digest inputs = 0;                                  // of all that the page was made from
    Index refresh = -1;                                 // the last in which the worker had a seat
    std::vector<std::pair<Rank, const Member*>> seats;  // valid only during a refresh
  };

  // Returns whether the sheet has changed. Workers whose posts have are added to `to_order`.
  bool refresh(Cluster& cluster, const Job& job);

  const std::shared_ptr<const JobSheet>& sheet() const { return sheet_; }
  // Null unless the worker's present process has one.
  const Posted* post_of(const Worker& worker) const;

 private:
  // All that a refresh reads and that can change within an attempt, apart from the workers.
  struct Basis {
    std::shared_ptr<const JobSpec> spec;
    std::shared_ptr<const AttemptRecord> attempt;
    std::shared_ptr<const DatasetRecord> beginning;
    bool is_live = false;
    Step saved;
    Step abandoned;
    bool save_and_stop = false;
    bool hurries_saves = false;
    Index placement_changes = 0;
    bool operator==(const Basis&) const = default;
  };
  class Addresses;

  void refresh_task(const Job& job);
  void refresh_beginning(const Job& job);
  void refresh_posts(Cluster& cluster, const Job& job);
  Digest inputs_of(const Job& job, const NodeName& name, const Posted& posted,
                   const Addresses& addresses) const;
  Post make_post(const Cluster& cluster, const Job& job, const NodeName& name,
                 const Posted& posted) const;
  std::span<const Index> sources_of(Rank rank) const;

  Basis basis_;
  Index health_changes_ = 0;
  double refreshed_at_ = kLongAgo;
  Index refreshes_ = 0;

  std::optional<SheetTask> task_;
  std::optional<Manifest> shared_part_;  // of the beginning
  Sources sources_;                      // valid with `shared_part_`
  JobSheet::Pages pages_ = JobSheet::Pages(JobSheet::kMeshes);
  std::shared_ptr<const JobSheet> sheet_;
  std::unordered_map<NodeName, Posted> posts_;
};

}  // namespace millrace::leader
