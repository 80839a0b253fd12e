// The ranks that a worker holds, and the solvers that it keeps ready for the next.
#pragma once

#include <list>

#include "cluster/worker/attempt_run.hpp"
#include "cluster/worker/fetch_ahead.hpp"

namespace millrace::inline worker {

class Ranks {
 public:
  // `launch` has all that is the same for every rank.
  Ranks(SolverLaunch launch, const WorkerParts& parts)
      : launch_(std::move(launch)), parts_(parts), fetch_ahead_(parts) {}

  // Ends, starts and directs them, each by itself, so that they are as the orders say.
  void obey(const Orders& orders);
  void tend();
  std::vector<AttemptReport> reports() const;

  Foreground foreground() const;
  bool empty() const { return runs_.empty(); }
  const JobId& job() const { return runs_.front().id().job; }

 private:
  void end_all_but(const std::vector<Duty>& duties);
  void start_missing(const std::vector<Duty>& duties);
  void rehearse(const Rehearsal& rehearsal);
  AttemptRun* run_for(const Duty& duty);

  SolverLaunch launch_;
  WorkerParts parts_;
  FetchAhead fetch_ahead_;
  std::list<AttemptRun> runs_;
  std::vector<std::unique_ptr<SolverChild>> ready_;  // parked, or rehearsed
};

}  // namespace millrace::inline worker
