#include "cluster/leader/crews/releases.hpp"

#include "base/json.hpp"
#include "cluster/leader/data/datasets.hpp"

namespace millrace::leader {
namespace {

// It still called its assignments version 2. It brought version 3 of cases, format 2 of manifests,
// and conversions.
constexpr Index kThirdRelease = 3;

// Each version of cases came with the release of that number.
Index release_needed(const Cluster& cluster, const Job& job) {
  Index needed = Json(job.spec().settings).at("version");
  if (const std::optional<DatasetId>& id = beginning(job.next))
    if (const Dataset* const dataset = find(cluster.datasets, *id))
      needed = std::max({needed, dataset->next.release, release_to_repair(dataset->next)});
  const bool is_converted = !job.progress().save && job.spec().conversion;
  return is_converted ? std::max(needed, kThirdRelease) : needed;
}

}  // namespace

Index release_of(const WorkerInfo& worker) {
  return worker.moves_ranks ? std::max(worker.assignment_version, kThirdRelease)
                            : worker.assignment_version;
}

Index release_to_repair(const DatasetRecord& record) {
  return record.manifest.format() > 1 ? kThirdRelease : 0;
}

bool is_too_old(const Cluster& cluster, const Arithmetic& kind, const Job& job) {
  for (const auto& [name, worker] : cluster.workers)
    if (worker.has(kind)) {
      const Index release = release_of(worker.info());
      return release < kAssignmentVersion && release < release_needed(cluster, job);
    }
  return false;
}

bool may_end_trial_early(const Job& job, const Worker& worker) {
  return job.spec().settings.time.until_converged && release_of(worker.info()) <= kThirdRelease;
}

std::optional<std::string> wait_for_upgrade(const Cluster& cluster, const Job& job, Index needed) {
  std::optional<Index> least;
  Index able = 0, too_old = 0;
  for (const auto& [name, worker] : cluster.workers) {
    if (worker.record.down || worker.record.drained) continue;
    const Index release = release_of(worker.info());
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
