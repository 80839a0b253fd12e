#include "cluster/leader/jobs/failure_rate.hpp"

#include <cmath>

namespace millrace::leader {
namespace {

constexpr double kDay = 24 * 3600;
constexpr double kHalfLifeSeconds = 2 * kDay;
// A cluster that has seen nothing expects a machine to fail twice a year. That counts for only a
// tenth of a failure, so the first real one outweighs it.
constexpr double kPresumedFailures = 0.1;
constexpr double kPresumedMachineSeconds = kPresumedFailures * 180 * kDay;

}  // namespace

void watch_for_failures(Cluster& cluster, double seconds) {
  FailureCount& count = cluster.ledger.failures;
  const double fading = std::exp2(-seconds / kHalfLifeSeconds);
  count.failures *= fading;
  count.machine_seconds *= fading;
  for (const auto& [id, job] : cluster.jobs)
    if (job.run)
      count.machine_seconds += seconds * static_cast<double>(job.next.attempt->machines());
}

void count_failure(Cluster& cluster, const Job& job) {
  // One that never stepped has lost nothing, and most likely met the same fault again.
  const auto has_stepped = [&](const SolverStatus& status) {
    return status.step > job.next.attempt->from;
  };
  if (!job.run || std::ranges::none_of(job.run->statuses, has_stepped)) return;
  cluster.ledger.failures.failures += 1;
  cluster.touch(Singleton::ledger);
}

double seconds_between_failures(const Cluster& cluster, Index machines) {
  const FailureCount& count = cluster.ledger.failures;
  return (count.machine_seconds + kPresumedMachineSeconds) / (count.failures + kPresumedFailures) /
         static_cast<double>(machines);
}

}  // namespace millrace::leader
