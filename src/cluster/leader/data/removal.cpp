#include "cluster/leader/data/removal.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/fallback.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/needs.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

constexpr double kForgetAfterSeconds = 7 * 24 * 3600;
constexpr double kForgetDoomedAfterSeconds = 600;

// Whether a job keeps the dataset as a fallback, and has lost something that no fallback within
// reach leads to.
bool is_way_to_lost_data(const Cluster& cluster, const Dataset& dataset) {
  for (const Job* job : users_jobs(cluster))
    for (const SavePoint& point : job->progress().fallbacks) {
      if (dataset_of(cluster, *job, point) != &dataset) continue;
      std::vector<const Dataset*> later = output_of(cluster, *job);
      later.push_back(dataset_of(cluster, *job, job->progress().last_save()));
      for (const Dataset* each : later)
        if (each != nullptr && each->id().step > point.row.step && is_unreadable(*each) &&
            !has_fallback(cluster, each->id()))
          return true;
    }
  return false;
}

// Whoever removes a worker accepts what the others can give, but never a loss. Further racks are
// awaited only if the dataset has had them, and the disks that have room could give them.
bool awaits_rebuilding(const Cluster& cluster, const Dataset& dataset, const Worker& worker) {
  const bool is_needed = needs_worker(cluster, dataset, worker);
  if (!is_needed && (dataset.deleted || !dataset.next.copies.is_former_holder(worker.name())))
    return false;
  if (!dataset.protection) return is_needed;
  if ((is_only_in_reserve(cluster, dataset) && !is_way_to_lost_data(cluster, dataset)) ||
      (is_unreadable(dataset) && has_fallback(cluster, dataset.id())))
    return false;
  Protection best = aim_on(cluster, staying_nodes(cluster), goal_of(cluster, 0));
  if (!dataset.lacks_room_on.empty()) best = up_to_full(best);
  best.racks = std::min(best.racks, std::max<Index>(racks_had(cluster, dataset), 1));
  if (!is_needed) return best.racks > 1 && dataset.protection->racks < best.racks;
  return !Needs(cluster, best, up_nodes(cluster)).gives(&dataset, best);
}

}  // namespace

std::optional<std::string> reason_to_keep(const Cluster& cluster, const Worker& worker) {
  if (!worker.record.down) return "it is not down; drain it, then stop it";
  if (worker.claim || !worker.repairs.empty() || is_in_takeover(cluster, worker))
    return "its work is still being handed over";
  if (const std::optional<DatasetId> id = needed_without_manifest(cluster, worker))
    return fmt::format(
        "it has data of job {0} whose manifest is missing; see `millrace status {0}`", id->job);
  for (const auto& [id, dataset] : cluster.datasets)
    if (awaits_rebuilding(cluster, dataset, worker))
      return fmt::format("data of {} {} that it held has not been rebuilt elsewhere",
                         id.kind == DatasetKind::upload ? "upload" : "job", id.job);
  return std::nullopt;
}

void forget_worker(Cluster& cluster, const NodeName& name) {
  cluster.notes.push_back(fmt::format("worker {} is no longer listed", name));
  give_up_copies(cluster, name);
  cluster.workers.erase(name);
  cluster.touch(Singleton::roster);
  ++cluster.health_changes;
  cluster.reschedule = true;
}

void forget_dead_workers(Cluster& cluster) {
  std::vector<NodeName> dead;
  for (const auto& [name, worker] : cluster.workers) {
    const WorkerRecord& record = worker.record;
    if (!record.down) continue;
    const bool is_only_doomed = worker.is_doomed() && record.drain_causes.size() == 1;
    if ((!record.drained || is_only_doomed) &&
        cluster.steady_date() - record.down_since >
            (is_only_doomed ? kForgetDoomedAfterSeconds : kForgetAfterSeconds))
      dead.push_back(name);
  }
  std::optional<Protection> best;  // of the present list
  for (const NodeName& name : dead) {
    const Worker& worker = cluster.workers.at(name);
    if (reason_to_keep(cluster, worker)) continue;
    if (!best) best = goal_of(cluster, 0);
    if (keeps_up_what_is_asked(cluster, worker, *best)) continue;
    forget_worker(cluster, name);
    best.reset();
  }
}

}  // namespace millrace::leader
