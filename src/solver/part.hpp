// One process's part in one attempt.
#pragma once

#include "base/buffer.hpp"
#include "solver/run.hpp"

namespace millrace::inline solver {

// Sets a rank up with no peers, which leaves the process with its tables and its memory.
void rehearse(const SolverLaunch& launch, WorkerLine& worker, PageReserve& pages);

// Its mesh lasts as long as it does, since peers may still need it.
class RankPart {
 public:
  RankPart(const SolverLaunch& launch, PeerLinks& links, WorkerLine& worker);

  // Returns once the last save is written. Throws BlowUp, WrongBits, Unreadable and MeshBroken; the
  // last also after it has handed its rank over, once the worker ends it.
  void play(PageReserve& pages);

 private:
  const SolverLaunch& launch_;
  PeerLinks& links_;
  WorkerLine& worker_;
  double launched_at_ = monotonic_seconds();
  std::unique_ptr<Mesh> mesh_;
  std::stop_callback<std::function<void()>> on_end_;
};

}  // namespace millrace::inline solver
