#include "cluster/leader/queue/schedule.hpp"

#include "cluster/leader/jobs/predecessors.hpp"
#include "cluster/leader/queue/improvements.hpp"
#include "cluster/leader/queue/making_way.hpp"
#include "cluster/leader/queue/queue.hpp"
#include "cluster/leader/queue/restarts.hpp"

namespace millrace::leader {

void schedule(Cluster& cluster) {
  cluster.reschedule = false;
  if (cluster.now < cluster.winds_down_until) return;
  for (auto& [id, job] : cluster.jobs) job.regrouping = 0;
  follow_predecessors(cluster);
  Round round(cluster);
  for (auto& [id, job] : cluster.jobs)
    if (job.life().is_pausing() && job.has_let_go() && !job.deleted) catch_up_to_pause(round, job);
  for (Job* job : round.waiting)
    if (!can_begin(round, *job)) round.unready.insert(job);
  for (Job* job : round.waiting)
    if (!round.unready.contains(job) && restart(round, *job)) round.unready.insert(job);
  std::erase_if(round.waiting, [](const Job* job) { return job->run.has_value(); });
  round.hold_back_spares();
  round.keep_spares();
  for (Job* job : round.running)
    if (job->run && job->run->unwritable) leave_members_that_cannot_save(round, *job);
  for (Job* job : round.running)
    if (job->run) refill_reserve(round, *job);
  serve_queue(round);
  improve_running_jobs(round);
}

void note_idle(Cluster& cluster, const Worker& worker) {
  Job* const job =
      worker.reserved_until > cluster.now ? find(cluster.jobs, worker.reserved_for) : nullptr;
  if (job == nullptr || --job->regrouping <= 0) cluster.reschedule = true;
}

void retry_soon(Cluster& cluster) {
  for (auto& [id, job] : cluster.jobs)
    job.retry_at = std::min(job.retry_at, cluster.now + kHeartbeatSeconds);
}

}  // namespace millrace::leader
