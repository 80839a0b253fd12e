// A spare's copy of the shard of a member that has fallen quiet. If the spare is then given that
// rank, it begins from its own disk.
#pragma once

#include <memory>

#include "cluster/worker/attempt_run.hpp"

namespace millrace::inline worker {

class FetchAhead {
 public:
  explicit FetchAhead(const WorkerParts& parts) : parts_(parts) {}

  // Does nothing if it has just started that task.
  void start(const ProtectTask& task);
  // Puts a fresh and complete copy in the place of an owner that the assignment has no address for.
  // Should it be damaged, the solver reads the fragments, as it would have.
  void offer_to(Assignment& assignment) const;

 private:
  struct Fetch {
    ShardId shard;
    NodeName here;
    double began = monotonic_seconds();
    bool is_complete = false;
  };

  bool is_fresh() const;

  WorkerParts parts_;
  std::shared_ptr<Fetch> latest_;
};

}  // namespace millrace::inline worker
