#include "cluster/leader/queue/spares.hpp"

#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/speeds.hpp"

namespace millrace::leader {

Worth SpareJudge::worth_of(const Worker& worker) {
  const Index solver = job_.run ? job_.run->estimate.memory_bytes : 0;
  if (!worker.is_healthy() || worker.leaving || is_full(worker) ||
      !worker.has(job_.next.attempt->arithmetic) ||
      solver > worker.info().solver_memory_bytes.value_or(solver))
    return Worth::none;
  const auto left = [&](const MemoryLimit& limit) {
    return limit.bytes - held_.under(worker, limit) - changes_.under(worker, limit);
  };
  const Index needed = job_.run ? memory_of_rank(worker, job_.run->estimate) : 0;
  if (!job_.run || needed <= least_memory(worker, left))
    return is_slow(cluster_, worker) ? Worth::last_resort : Worth::good;
  if (!own_) own_.emplace().add_ranks(job_);
  const auto left_in_place_of_a_rank = [&](const MemoryLimit& limit) {
    return left(limit) + std::min(own_->under(worker, limit), solver);
  };
  return needed <= least_memory(worker, left_in_place_of_a_rank) ? Worth::last_resort : Worth::none;
}

bool SpareJudge::take(const Worker& worker, Worth least) {
  const Worth worth = worth_of(worker);
  if (worth == Worth::good && job_.run) changes_.add_rank(worker, job_.run->estimate);
  return worth >= least;
}

void SpareJudge::assume_stopped(const Job& other) {
  if (other.run) changes_.add_ranks(other, -1);
}

}  // namespace millrace::leader
