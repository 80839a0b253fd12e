#include "cluster/leader/data/goal.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

// `even` is what even shares on them give.
Index most_racks_on(std::span<const StorageNode> nodes, const Protection& even, Index wanted) {
  if (even.racks > 0)
    for (Index racks = std::min(wanted, even.workers); racks > even.racks; --racks)
      if (most_data_fragments(nodes, {even.workers, racks}) > 0) return racks;
  return even.racks;
}

}  // namespace

Index racks_had(const Job& job) {
  Index racks = job.progress().owed.racks;
  for (const SavePoint& point : job.progress().save_points())
    if (point.protection) racks = std::max(racks, point.protection->racks);
  return racks;
}

Index racks_had(const Cluster& cluster, const Dataset& dataset) {
  const Job* const job = find(cluster.jobs, dataset.id().job);
  return std::max(job != nullptr ? racks_had(*job) : 0,
                  dataset.protection.value_or(Protection{}).racks);
}

Protection goal_of(const Cluster& cluster, Index had, const Worker* absent) {
  const auto stays = [&](const Worker& worker) {
    return !worker.record.drained && &worker != absent;
  };
  const std::vector<StorageNode> listed = nodes_where(cluster, stays);
  Protection goal = best_protection(listed);
  had = std::min(had, goal.workers);
  if (had <= goal.racks) return goal;
  goal.racks = most_racks_on(listed, goal, had);
  const std::vector<StorageNode> all = nodes_where(cluster, [&](const Worker& worker) {
    return stays(worker) || (!worker.record.down && !worker.is_doomed() && &worker != absent);
  });
  if (all.size() > listed.size()) {
    const Protection even = weakest(best_protection(all), {goal.workers, had});
    goal.racks = std::max(most_racks_on(all, even, had), goal.racks);
  }
  return goal;
}

Protection goal_of(const Cluster& cluster, const Job& job) {
  const Protection goal = goal_of(cluster, racks_had(job));
  const Dataset* const last = dataset_of(cluster, job, job.progress().last_save());
  const std::vector<StorageNode> nodes = nodes_where(cluster, [&](const Worker& worker) {
    return !worker.record.drained ||
           (!worker.record.down && last != nullptr && !shards_on(*last, worker.name()).empty());
  });
  if (std::ssize(nodes) == size_of(cluster)) return goal;
  return strongest(goal, up_to_full(best_protection(nodes)));
}

Protection aim_on(const Cluster& cluster, std::span<const StorageNode> nodes,
                  const Protection& goal) {
  Protection aim = best_protection(nodes, size_of(cluster));
  if (aim.racks < goal.racks && goal_of(cluster, 0).racks < goal.racks)
    aim.racks = most_racks_on(nodes, aim, goal.racks);
  return weakest(aim, most_that_is_kept(goal));
}

bool owes_racks_to(const Cluster& cluster, const Job& job, const Worker& worker) {
  const Progress& progress = job.progress();
  return !job.deleted && progress.owed.draining.contains(worker.name()) &&
         progress.saved_protection.value_or(Protection{}).racks < goal_of(cluster, job).racks;
}

std::optional<std::string> lack_of_room(const Cluster& cluster, const Job& job) {
  for (auto entry = cluster.datasets.lower_bound(DatasetId{job.id});
       entry != cluster.datasets.end() && entry->first.job == job.id; ++entry) {
    const Dataset& dataset = entry->second;
    if (dataset.deleted || dataset.lacks_room_on.empty() || !dataset.protection) continue;
    const Protection goal = goal_of(cluster, racks_had(cluster, dataset));
    if (*dataset.protection >= goal) continue;
    const bool lacks_workers = dataset.protection->workers < goal.workers;
    const Index count = lacks_workers ? goal.workers : goal.racks;
    return fmt::format(
        "its data should survive the loss of {} {}{}, but there is no room for that on {}; free "
        "some there, or add workers",
        count, lacks_workers ? "worker" : "rack", count == 1 ? "" : "s",
        list_of(dataset.lacks_room_on));
  }
  return std::nullopt;
}

}  // namespace millrace::leader
