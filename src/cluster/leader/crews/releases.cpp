#include "cluster/leader/crews/releases.hpp"

#include "base/json.hpp"
#include "cluster/leader/data/datasets.hpp"

namespace millrace::leader {
namespace {

// Each version of cases came with the release of that number.
Index release_needed(const Cluster& cluster, const Job& job) {
  Index needed = Json(job.spec().settings).at("version");
  if (const std::optional<DatasetId>& id = beginning(job.next))
    if (const Dataset* const dataset = find(cluster.datasets, *id))
      needed = std::max(needed, dataset->next.release);
  return needed;
}

}  // namespace

bool is_too_old(const Cluster& cluster, const Arithmetic& kind, const Job& job) {
  for (const auto& [name, worker] : cluster.workers)
    if (worker.has(kind)) {
      const Index release = worker.info().assignment_version;
      return release < kAssignmentVersion && release < release_needed(cluster, job);
    }
  return false;
}

std::optional<std::string> wait_for_upgrade(const Cluster& cluster, const Job& job, Index needed) {
  std::optional<Index> least;
  Index able = 0, too_old = 0;
  for (const auto& [name, worker] : cluster.workers) {
    if (worker.record.down || worker.record.drained) continue;
    const Index release = worker.info().assignment_version;
    if (release < kAssignmentVersion && !least) least = release_needed(cluster, job);
    ++(worker.is_outdated() || release < least.value_or(0) ? too_old : able);
  }
  if (able >= needed || too_old == 0) return std::nullopt;
  return fmt::format(
      "it needs at least {} of the workers to have the coordinators' build, and {} must first be "
      "restarted with it",
      needed, too_old);
}

}  // namespace millrace::leader
