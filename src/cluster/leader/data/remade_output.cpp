#include "cluster/leader/data/remade_output.hpp"

#include "cluster/leader/data/datasets.hpp"

namespace millrace::leader {
namespace {

using Filter = std::function<bool(const DatasetId&)>;

std::vector<DatasetId> output_where(const Cluster& cluster, const Job& job, const Filter& holds) {
  std::vector<DatasetId> ids;
  for (const DatasetKind kind : {DatasetKind::save, DatasetKind::records})
    std::ranges::copy_if(kept_datasets(cluster, job.id, kind), std::back_inserter(ids), holds);
  return ids;
}

Protection least_of(const Cluster& cluster, const Job& job, const Filter& holds) {
  Protection least{std::numeric_limits<Index>::max(), true};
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

}  // namespace

Protection protection_of_output(const Cluster& cluster, const Job& job, Step after) {
  const Progress& progress = job.progress();
  return least_of(cluster, job, [&](const DatasetId& id) {
    return id.step > after && !is_superseded(progress, id) &&
           !(progress.lost && progress.lost_output.contains(id));
  });
}

Protection protection_of_lost_output(const Cluster& cluster, const Job& job) {
  return least_of(cluster, job,
                  [&](const DatasetId& id) { return job.progress().lost_output.contains(id); });
}

void give_up_lost_output(Cluster& cluster, const Job& job) {
  const auto is_unreadable = [&](const DatasetId& id) {
    const std::optional<Protection>& protection = cluster.datasets.at(id).protection;
    return job.progress().lost_output.contains(id) && protection && protection->workers < 0;
  };
  for (const DatasetId& id : output_where(cluster, job, is_unreadable)) let_go(cluster, id);
}

// A snapshot goes only if there is another of its step. Records are cut at each save, and the two
// sets were saved at different steps, so those go by their attempts.
void let_superseded_output_go(Cluster& cluster, Job& job) {
  Progress& progress = job.progress();
  if (progress.superseded.empty() || progress.superseded != job.durable->progress.superseded)
    return;
  std::set<Step> snapshots;
  for (const DatasetId& id : kept_datasets(cluster, job.id, DatasetKind::save))
    if (!is_superseded(progress, id)) snapshots.insert(id.step);
  const std::vector<DatasetId> ids = output_where(cluster, job, [&](const DatasetId& id) {
    return is_superseded(progress, id) &&
           (id.kind == DatasetKind::records || snapshots.contains(id.step));
  });
  for (const DatasetId& id : ids) let_go(cluster, id);
  if (!ids.empty()) return;
  progress.superseded.clear();
  cluster.touch(job.id);
}

}  // namespace millrace::leader
