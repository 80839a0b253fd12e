#include "cluster/leader/data/remade_output.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

using Filter = std::function<bool(const DatasetId&)>;

std::vector<DatasetId> output_where(const Cluster& cluster, const Job& job, const Filter& holds) {
  std::vector<DatasetId> ids;
  for (const DatasetKind kind : {DatasetKind::save, DatasetKind::records})
    std::ranges::copy_if(kept_datasets(cluster, job.id, kind), std::back_inserter(ids), holds);
  return ids;
}

constexpr Protection kOfNothing{std::numeric_limits<Index>::max(), true};

Protection least_at_present(const Cluster& cluster, std::span<const DatasetId> ids) {
  Protection least = kOfNothing;
  for (const DatasetId& id : ids)
    least = weakest(least, present_protection(cluster, cluster.datasets.at(id)));
  return least;
}

Protection least_of(const Cluster& cluster, const Job& job, const Filter& holds) {
  Protection least = kOfNothing;
  for (const DatasetId& id : output_where(cluster, job, holds))
    least = weakest(least, cluster.datasets.at(id).protection.value_or(least));
  return least;
}

bool is_superseded(const Progress& progress, const DatasetId& id) {
  return std::ranges::any_of(progress.superseded,
                             [&](const OutputRange& range) { return range.contains(id); });
}

void let_go(Cluster& cluster, const DatasetId& id) {
  if (std::exchange(cluster.datasets.at(id).next.kept, false)) cluster.touch(id);
  cluster.loose.insert(id);
}

// Of two snapshots of a step, the safer stays, whichever set it belongs to.
bool is_outdone(const Cluster& cluster, const Job& job, const DatasetId& id,
                std::span<const DatasetId> snapshots) {
  const auto rank = [&](const DatasetId& each) {
    const Dataset& dataset = cluster.datasets.at(each);
    const auto listed = nodes_where(cluster, [](const Worker&) { return true; });
    return std::tuple(dataset.next.kept, present_protection(cluster, dataset).workers,
                      protection_on(dataset.next, listed).workers,
                      !is_superseded(job.progress(), each));
  };
  return std::ranges::any_of(snapshots, [&](const DatasetId& other) {
    return other != id && other.step == id.step && rank(other) > rank(id);
  });
}

}  // namespace

Protection present_protection(const Cluster& cluster, const Dataset& dataset) {
  const Protection given = protection_on(dataset.next, up_nodes(cluster));
  return weakest(given, dataset.protection.value_or(given));
}

Protection protection_of_output(const Cluster& cluster, const Job& job, Step after) {
  const Progress& progress = job.progress();
  return least_of(cluster, job, [&](const DatasetId& id) {
    return id.step > after && !is_superseded(progress, id) &&
           !(progress.lost && progress.lost_output.contains(id));
  });
}

Protection protection_of_lost_output(const Cluster& cluster, const Job& job) {
  const auto is_old = [&](const DatasetId& id) { return job.progress().lost_output.contains(id); };
  return least_at_present(cluster, output_where(cluster, job, is_old));
}

bool can_spare_remade_records(const Cluster& cluster, const Job& job) {
  const OutputRange& range = job.progress().lost_output;
  std::vector<DatasetId> old, remade;
  for (const DatasetId& id : kept_datasets(cluster, job.id, DatasetKind::records)) {
    if (range.contains(id)) old.push_back(id);
    if (id.attempt > range.last) remade.push_back(id);
  }
  const Protection given = least_at_present(cluster, old);
  return remade.empty() || (given.workers >= 0 && given >= least_at_present(cluster, remade));
}

void give_up_lost_output(Cluster& cluster, const Job& job) {
  const auto is_unreadable = [&](const DatasetId& id) {
    const std::optional<Protection>& protection = cluster.datasets.at(id).protection;
    return job.progress().lost_output.contains(id) && protection && protection->workers < 0;
  };
  for (const DatasetId& id : output_where(cluster, job, is_unreadable)) let_go(cluster, id);
}

// Records are cut at each save, and the two sets were saved at different steps, so those go by
// their attempts.
void let_superseded_output_go(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  if (progress.superseded.empty() || progress.superseded != job.durable->progress.superseded)
    return;
  const std::vector<DatasetId> snapshots = kept_datasets(cluster, job.id, DatasetKind::save);
  const std::vector<DatasetId> ids = output_where(cluster, job, [&](const DatasetId& id) {
    return id.kind == DatasetKind::records ? is_superseded(progress, id)
                                           : is_outdone(cluster, job, id, snapshots);
  });
  for (const DatasetId& id : ids) let_go(cluster, id);
  if (!ids.empty()) return;
  progress.superseded.clear();
  cluster.touch(job.id);
}

}  // namespace millrace::leader
