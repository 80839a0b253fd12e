#include "cluster/leader/data/drains.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/leftovers.hpp"
#include "cluster/leader/data/needs.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/machines/claims.hpp"
#include "cluster/leader/machines/disks.hpp"
#include "cluster/leader/machines/health.hpp"
#include "saving/rebuilding.hpp"

namespace millrace::leader {
namespace {

constexpr std::string_view kWaysOut =
    "add a worker or free a disk, or else stop it and `millrace node remove` it to accept less "
    "protection";

std::string cannot_protect(std::string_view what, const JobId& id) {
  return fmt::format(
      "the other workers that have room cannot protect the data of {} {} as well; {}", what, id,
      kWaysOut);
}

bool saves_on(const Job& job, const NodeName& node) {
  return job.run && std::ranges::any_of(job.placements, [&](const Placement& placement) {
           return has_copy(placement, node);
         });
}

}  // namespace

bool has_copies_to_rescue(const Cluster& cluster, const Worker& worker) {
  const auto is_doomed = [&](const NodeName& name) {
    const Worker* const holder = find(cluster.workers, name);
    return holder != nullptr && holder->is_doomed();
  };
  return std::ranges::any_of(worker.repairs, [&](const auto& entry) {
    const ProtectTask& task = entry.second.task;
    return !task.only_checks && std::ranges::any_of(nodes_of(task.source.value()), is_doomed);
  });
}

bool is_in_use(const Cluster& cluster, const Worker& worker) {
  const NodeName& name = worker.name();
  return worker.claim || is_in_takeover(cluster, worker) || !worker.repairs.empty() ||
         needed_without_manifest(cluster, worker) ||
         std::ranges::any_of(
             cluster.datasets,
             [&](auto& entry) { return needs_worker(cluster, entry.second, worker); }) ||
         std::ranges::any_of(cluster.jobs, [&](auto& entry) {
           return saves_on(entry.second, name) ||
                  (!worker.is_doomed() && owes_racks_to(cluster, entry.second, worker));
         });
}

std::optional<std::string> why_still_draining(const Cluster& cluster, const Worker& worker) {
  if (!worker.record.drained) return std::nullopt;
  if (const std::optional<DatasetId> id = needed_without_manifest(cluster, worker))
    return fmt::format(
        "it has data of job {0} that cannot be moved while the coordinators lack its manifest; see "
        "`millrace status {0}`",
        id->job);
  std::map<Index, std::pair<Protection, Protection>> known;  // by the racks that data has had
  const auto can_go_elsewhere = [&](const Dataset& dataset) {
    const Index had = racks_had(cluster, dataset);
    if (!known.contains(had)) {
      const Protection goal = goal_of(cluster, had);
      known[had] = {aim_on(cluster, cluster.storage, goal), most_that_is_kept(goal)};
    }
    const auto& [elsewhere, most_kept] = known[had];
    return dataset.lacks_room_on.empty() && elsewhere >= weakest(most_kept, *dataset.protection);
  };
  for (const auto& [id, dataset] : cluster.datasets) {
    if (!dataset.protection || !needs_worker(cluster, dataset, worker)) continue;
    const std::string_view what = id.kind == DatasetKind::upload ? "upload" : "job";
    if (is_unreadable(dataset))
      return fmt::format(
          "data of {0} {1} that it was given cannot be made whole, and so not moved; bring back "
          "the machines that have the rest, or delete that {0}",
          what, id.job);
    if (worker.is_doomed()) continue;
    if (!dataset.repairs.empty() || can_go_elsewhere(dataset)) continue;
    if (!dataset.lacks_room_on.empty() && is_about_to_free_room(cluster, dataset))
      return fmt::format("the data of {} {} waits for the room that its replaced copies take", what,
                         id.job);
    return cannot_protect(what, id.job);
  }
  if (!worker.is_doomed()) {
    for (const auto& [id, job] : cluster.jobs) {
      if (owes_racks_to(cluster, job, worker))
        return fmt::format(
            "the saves of job {} should survive the loss of {} racks, and lack room for that; {}",
            id, goal_of(cluster, job).racks, kWaysOut);
      if (!worker.claim && saves_on(job, worker.name()))
        return cannot_protect("job", job.shown_id());
    }
    return std::nullopt;
  }
  const auto has_room = [&](const StorageNode& node) {
    return !is_full(cluster.workers.at(node.name));
  };
  if (std::ranges::any_of(cluster.storage, has_room) || !is_in_use(cluster, worker))
    return "it has been told to end, and loses its disk then";
  return "it has been told to end, and no worker that stays has room for its data; add one at once";
}

}  // namespace millrace::leader
