#include "cluster/leader/queue/spares.hpp"

#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/speeds.hpp"

namespace millrace::leader {

Worth SpareJudge::worth_of(const Worker& worker) {
  const WorkerInfo& info = worker.info();
  const Index needed = needed_memory();
  if (!worker.is_healthy() || worker.leaving || is_full(worker) ||
      !worker.has(job_.next.attempt->arithmetic) ||
      needed > info.solver_memory_bytes.value_or(needed))
    return Worth::none;
  const Index left = info.memory_bytes - memory_on(held_, worker) - memory_on(changes_, worker);
  if (!job_.run || needed <= left)
    return is_slow(cluster_, worker) ? Worth::last_resort : Worth::good;
  if (!own_) add_memory(own_.emplace(), job_, 1);
  const Index freed = std::min(memory_on(*own_, worker), needed);
  return needed <= left + freed ? Worth::last_resort : Worth::none;
}

bool SpareJudge::take(const Worker& worker, Worth least) {
  const Worth worth = worth_of(worker);
  if (worth == Worth::good) changes_[worker.host()] += needed_memory();
  return worth >= least;
}

void SpareJudge::assume_stopped(const Job& other) {
  if (other.run) add_memory(changes_, other, -1);
}

}  // namespace millrace::leader
