// A spare's copy of the shard of a member that has fallen quiet. If the spare is then given that
// rank, it begins from its own disk.
#pragma once

#include <memory>

#include "cluster/worker/attempt_run.hpp"

namespace millrace::inline worker {

class FetchAhead {
 public:
  explicit FetchAhead(const WorkerParts& parts) : parts_(parts) {}

  // Does nothing if that is the task which it last started.
  void start(const ProtectTask& task);
  // Names the copy as that shard's own in the assignment, if it is complete. Should it be damaged
  // or gone by then, the solver reads the fragments, as it would have.
  void offer_to(Assignment& assignment) const;

 private:
  struct Fetch {
    ShardId shard;
    NodeName here;
    bool is_complete = false;
  };

  WorkerParts parts_;
  std::shared_ptr<Fetch> latest_;
};

}  // namespace millrace::inline worker
