// A worker's part in one attempt: its solver, and what the leader has yet to acknowledge.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "protocol/heartbeat.hpp"
#include "saving/keeper.hpp"
#include "worker/solver_child.hpp"

namespace millrace {

// What the parts of a worker share. All but the first three belong to the inbox's thread.
struct WorkerParts {
  Inbox& inbox;
  Network& network;
  Keeper& keeper;
  const Descriptor& mesh_listener;
  bool& has_news;  // set to send the next heartbeat early
};

class AttemptRun {
 public:
  AttemptRun(const SolverLaunch& launch, const WorkerParts& parts);

  const AttemptId& id() const { return id_; }

  void obey(const Duty& duty);
  // Protects again the shards that failed a while ago.
  void retry_failures();
  AttemptReport report() const;

 private:
  struct Shard {
    ShardRecord record;
    std::shared_ptr<std::optional<ProtectResult>> result;  // replaced when the placement changes
    bool in_flight = false;
    double retry_at = 0;
  };

  void on_update(const SolverUpdate& update);
  void protect(const DatasetId& dataset, Shard& shard);
  void forget_acknowledged();

  WorkerParts parts_;
  AttemptId id_;
  Rank rank_;
  Directive directive_;
  Placement placement_;
  Directory directory_;
  SolverStatus status_;
  std::deque<Row> rows_;
  std::vector<SaveNotice> notices_;
  std::map<DatasetId, Shard> shards_;
  std::optional<SolverChild> solver_;
};

}  // namespace millrace
