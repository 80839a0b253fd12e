#include "cluster/leader/queue/usage.hpp"

#include <cmath>

#include "cluster/leader/jobs/save_interval.hpp"

namespace millrace::leader {
namespace {

constexpr double kUsageHalfLifeSeconds = 7 * 24 * 3600;

double& charged_seconds(Cluster& cluster, const Job& job) {
  Charge& charge = cluster.ledger.charges[job.id];
  if (charge.attempt != job.progress().attempt) charge = {job.progress().attempt};
  return charge.seconds;
}

void charge(Cluster& cluster, const Job& job, double seconds) {
  charged_seconds(cluster, job) += seconds;
  Usage& usage = cluster.ledger.usage[job.spec().user];
  const double used = seconds * static_cast<double>(job.next.attempt->machines());
  usage.seconds += used;
  usage.recent_seconds += used;
  cluster.usage_unwritten = true;
}

}  // namespace

void charge_usage(Cluster& cluster, double seconds) {
  watch_for_failures(cluster, seconds);
  const double fading = std::exp2(-seconds / kUsageHalfLifeSeconds);
  for (auto& [user, usage] : cluster.ledger.usage) usage.recent_seconds *= fading;
  for (const auto& [id, job] : cluster.jobs)
    if (job.run) charge(cluster, job, seconds);
  // No worker can vouch for an attempt that has ended, so its time is stored at once.
  const auto has_ended = [&](const auto& entry) {
    const Job* const job = find(cluster.jobs, entry.first);
    return job == nullptr || !job->run;
  };
  if (std::erase_if(cluster.ledger.charges, has_ended) > 0) cluster.touch(Singleton::ledger);
}

void charge_up_to(Cluster& cluster, const Job& job, double seconds) {
  if (const double missed = seconds - charged_seconds(cluster, job); missed > 0)
    charge(cluster, job, missed);
}

}  // namespace millrace::leader
