// A spare's copy of a shard, which it fetches while a member is quiet. If the spare is then given
// that rank, it begins from its own disk.
#pragma once

#include <list>
#include <memory>

#include "cluster/worker/attempt_run.hpp"

namespace millrace::inline worker {

class FetchAhead {
 public:
  explicit FetchAhead(const WorkerParts& parts) : parts_(parts) {}

  // Does nothing if it has just started that task. The task's directory also has the rank's peers,
  // to which it wakes the paths.
  void start(const ProtectTask& task);
  // Puts a fresh copy in the place of its shard's owner, and has the solver wait for one that is
  // under way. Should it fail or be damaged, the solver reads the fragments.
  void offer_to(SolverLaunch& launch) const;
  bool is_under_way() const { return latest_ && !latest_->ended; }

 private:
  struct Fetch {
    ShardId shard;
    NodeName here;
    std::optional<double> ended;
    bool has_failed = false;
  };

  bool is_fresh() const;

  WorkerParts parts_;
  std::shared_ptr<Fetch> latest_;
  std::list<OpenPath> paths_;
};

}  // namespace millrace::inline worker
