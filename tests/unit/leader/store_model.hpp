// The coordinators' durable store, which also checks every batch that it is given.
#pragma once

#include <set>

#include "cluster/leader/leader.hpp"

namespace millrace::model {

using leader::Batch, leader::Leader, leader::LogChange, leader::Records, leader::Reply,
    leader::Request, leader::StoredState;

// A broken promise.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <class... Args>
void require(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (!condition) fail<Violation>(format, std::forward<Args>(args)...);
}

struct CopyId {
  DatasetId dataset;
  Rank rank;
  Index data_fragments = 0;  // 0 for a whole copy
  Index fragment = 0;
  auto operator<=>(const CopyId&) const = default;
};

// Each copy that `shard` should have, with its node.
std::vector<std::pair<NodeName, CopyId>> copies_of(const DatasetId& id, const ShardRecord& shard);

struct Store {
  StoredState state;
  std::map<JobId, std::vector<Row>> logs;
  std::map<std::string, Manifest> manifests;  // by key
  std::set<DatasetId> kept;                   // of those, the snapshots and records
  std::map<DatasetId, std::set<std::pair<NodeName, CopyId>>>
      written;  // to a disk, and not yet declared dead
  std::set<DatasetId> declared_dead;
  std::map<JobId, JobId> rebuilds;  // all that there have been, with the job that each served
  Index batches = 0;

  void apply(const Batch& batch);
  void declare_dead(const DatasetId& id);
  // Whether it is a fallback and no snapshot, and that node has only copies that are recorded as
  // bad.
  bool has_given_up(const DatasetId& id, const NodeName& node) const;
  const Manifest* manifest(const DatasetId& id) const;
  Index bytes() const;
};

}  // namespace millrace::model
