// Moving records between the cluster's picture and durable storage.
#pragma once

#include <functional>

#include "cluster/leader/roster.hpp"
#include "cluster/leader/state/cluster.hpp"
#include "cluster/leader/timeline.hpp"

namespace millrace::leader {

// Fills a new `cluster` with what earlier leaders committed, and adopts their running attempts.
void load(Cluster& cluster, const StoredState& stored);

// Writes touched records in order, one batch at a time. A job's record, its rows and its new
// manifests commit together.
class BatchWriter {
 public:
  BatchWriter(Cluster& cluster, Timeline& timeline) : cluster_(cluster), timeline_(timeline) {}

  std::optional<Batch> next_batch();
  void on_committed();

  // Everything touched while Cluster::touches was at most this is durable.
  Index durable_through() const { return durable_through_; }

 private:
  // These return false if part of the record must wait for another batch.
  bool write(Singleton which, Batch& batch);
  bool write(const JobId& id, Batch& batch);
  bool write(const DatasetId& id, Batch& batch);
  bool write_released_followers(const JobId& id, Batch& batch);  // whether it has any left
  void erase(Job& job, Batch& batch);

  Cluster& cluster_;
  Timeline& timeline_;
  RosterWriter roster_;
  double roster_at_ = 0;  // until then, it is written only together with other records
  bool in_flight_ = false;
  std::vector<std::function<void()>> effects_;  // of that batch
  Index values_left_ = 0;
  Index written_through_ = 0;
  Index durable_through_ = 0;
};

}  // namespace millrace::leader
