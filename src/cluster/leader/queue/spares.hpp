// What a worker is worth to a job as a spare.
#pragma once

#include "cluster/leader/data/room.hpp"

namespace millrace::leader {

enum class Worth {
  none,
  last_resort,  // it is slow, or has the memory only to replace a rank on its own host
  good,
};

class SpareJudge {
 public:
  // `held` is the memory of all running jobs, and outlives this.
  SpareJudge(const Cluster& cluster, const Job& job, const MemoryHeld& held)
      : cluster_(cluster), job_(job), held_(held) {}

  Worth worth_of(const Worker& worker);
  // Whether it is worth at least that. If so, the next spare on its host has less memory.
  bool take(const Worker& worker, Worth least);
  // From now on, judges as if that running job had stopped.
  void assume_stopped(const Job& other);

 private:
  const Cluster& cluster_;
  const Job& job_;
  const MemoryHeld& held_;
  MemoryHeld changes_;             // to `held_`
  std::optional<MemoryHeld> own_;  // the job's part of `held_`, once that is needed
};

}  // namespace millrace::leader
