// One process's part in one attempt: a run of steps on a fresh mesh after each takeover.
#pragma once

#include "messages/tcp_mesh.hpp"
#include "solver/run.hpp"

namespace millrace::inline solver {

// Its last mesh lasts as long as it does, since peers may still need it.
class RankPart {
 public:
  RankPart(const SolverLaunch& launch, PeerLinks& links, WorkerLine& worker);

  // Returns once the last save is written. Throws BlowUp, Unreadable and MeshBroken; the last also
  // after it has handed its rank over, once the worker ends it.
  void play();

 private:
  // Returns the tag for a handover.
  Tag join(Index takeover, const std::map<Rank, Seat>& peers);
  void succeed(Run& run, Tag tag);

  const SolverLaunch& launch_;
  const Assignment& assignment_ = launch_.assignment;
  PeerLinks& links_;
  WorkerLine& worker_;
  std::unique_ptr<Mesh> mesh_;
  std::optional<std::stop_callback<std::function<void()>>> on_end_;
};

}  // namespace millrace::inline solver
