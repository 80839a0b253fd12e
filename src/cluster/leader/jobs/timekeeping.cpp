#include "cluster/leader/jobs/timekeeping.hpp"

#include "base/quantile.hpp"
#include "cluster/leader/crews/shown_steps.hpp"

namespace millrace::leader {
namespace {

// From a failure to the next new row. That is as long as the job stood still, and as the steps that
// it lost had taken.
bool is_recovering(const Job& job) {
  if (job.run && job.log.end() > job.next.attempt->replay_to) return false;
  return job.setbacks > 0 || has_unsaved_steps(job);
}

double busy_seconds_per_step(const LiveAttempt& run) {
  std::vector<double> busy;
  busy.reserve(run.statuses.size());
  for (const SolverStatus& status : run.statuses) busy.push_back(status.busy_seconds_per_step);
  return median(std::move(busy));
}

}  // namespace

void count_time(Job& job, double seconds) {
  const Life& life = job.life();
  if (!job.next.attempt || (!life.has_workers() && !life.is(Phase::displaced))) return;
  TimeSpent spent{.all = seconds, .losses = is_recovering(job) ? seconds : 0};
  if (job.run)
    if (const Index steps = std::exchange(job.run->uncounted_steps, 0); steps > 0)
      spent.computing = static_cast<double>(steps) * busy_seconds_per_step(*job.run);
  add(job.last_hour, spent);
}

void count_save(Job& job, const SaveTiming& timing) {
  if (timing.step > job.next.attempt->replay_to) add(job.last_hour, {.saves = timing.lost});
}

void count_loss(Job& job, double seconds) {
  if (!is_recovering(job)) add(job.last_hour, {.losses = seconds});
}

void count_standstill(const Cluster& cluster, Job& job) {
  if (job.run) count_loss(job, job.run->seconds_without_a_row(cluster.now));
}

}  // namespace millrace::leader
