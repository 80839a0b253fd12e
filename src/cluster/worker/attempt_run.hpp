// One rank of an attempt, on its worker: its solver, and what the leader has yet to acknowledge.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "cluster/protocol/heartbeat.hpp"
#include "cluster/worker/holder_paths.hpp"
#include "cluster/worker/save_brake.hpp"
#include "cluster/worker/solver_child.hpp"
#include "saving/keeper.hpp"

namespace millrace::inline worker {

// What the parts of a worker share. All but the first four belong to the inbox's thread.
struct WorkerParts {
  Inbox& inbox;
  Network& network;
  Keeper& keeper;
  SharedPort& port;
  bool& has_news;  // set to send the next heartbeat early
};

class AttemptRun {
 public:
  // `parked` is a solver that is ready, if there is one that suits.
  AttemptRun(const SolverLaunch& launch, const WorkerParts& parts,
             std::unique_ptr<SolverChild> parked = nullptr);
  AttemptRun(const AttemptRun&) = delete;
  AttemptRun& operator=(const AttemptRun&) = delete;

  const AttemptId& id() const { return id_; }

  bool serves(const Duty& duty) const {
    return duty.id == id_ && duty.joined == joined_ && duty.rank == rank_;
  }
  // Ends the attempt. Gives its solver, if that is sound enough to serve another.
  std::unique_ptr<SolverChild> park();

  void obey(const Duty& duty);
  // Does what the passing of time calls for. To be called a few times a second.
  void tend();
  void tell_fetched();
  AttemptReport report() const;
  Foreground foreground() const;

 private:
  struct Shard {
    ShardRecord record;
    std::shared_ptr<std::optional<ProtectResult>> result;  // replaced when the placement changes
    bool in_flight = false;
    double retry_at = 0;
    // For the log.
    double written_at = 0;
    double step_before = 0;
    double longest_step = 0;
  };

  void start_solver(const SolverLaunch& launch);
  void on_update(const SolverUpdate& update);
  void time_steps(const SolverUpdate& update);
  void retry_failures();
  void protect(const DatasetId& dataset, Shard& shard);
  void forget_acknowledged();

  WorkerParts parts_;
  AttemptId id_;
  Rank rank_;
  Index joined_;
  std::optional<SolverLaunch> unanswered_;  // by a parked solver
  double wake_by_ = 0;
  Index shard_bytes_;  // a guess, until one is written
  double started_at_ = monotonic_seconds();
  Directive directive_;
  Placement placement_;
  Directory directory_;
  SolverStatus status_;
  QuietPeers quiet_peers_;
  double heard_at_ = 0;    // from the solver
  double stepped_at_ = 0;  // when it last told of a new step
  std::deque<Row> rows_;
  std::vector<SaveNotice> notices_;
  std::map<DatasetId, Shard> shards_;
  SaveBrake brake_;
  HolderPaths paths_;
  std::unique_ptr<SolverChild> solver_;
};

}  // namespace millrace::inline worker
