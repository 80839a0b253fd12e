#include "cluster/leader/data/save_points.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/strays.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

using Datasets = std::vector<const Dataset*>;

// Of snapshots that are as safe, the later stays.
Datasets safest_of_each_step(Datasets snapshots) {
  std::ranges::sort(snapshots, {}, [](const Dataset* each) {
    const Index workers = each->protection.value_or(Protection{}).workers;
    return std::tuple(each->id().step, -workers, -each->id().attempt.value);
  });
  const auto are_twins = [](auto* one, auto* other) { return one->id().step == other->id().step; };
  snapshots.erase(std::unique(snapshots.begin(), snapshots.end(), are_twins), snapshots.end());
  return snapshots;
}

}  // namespace

const Dataset* dataset_of(const Cluster& cluster, const Job& job, const SavePoint& point) {
  const std::optional<DatasetId>& id = point.save ? point.save : job.spec().start;
  const Dataset* const dataset = id ? find(cluster.datasets, *id) : nullptr;
  return dataset != nullptr && !dataset->deleted ? dataset : nullptr;
}

Protection protection_of(const Cluster& cluster, const Job& job, const SavePoint& point,
                         std::span<const StorageNode> nodes) {
  if (!point.save && !job.spec().start) return best_protection(nodes);
  const Dataset* const dataset = dataset_of(cluster, job, point);
  return dataset != nullptr ? protection_on(dataset->next, nodes) : Protection{-1, false};
}

bool is_readable_on(const Cluster& cluster, const Job& job, const SavePoint& point,
                    std::span<const StorageNode> nodes) {
  return protection_of(cluster, job, point, nodes).workers >= 0;
}

bool may_return(const Cluster& cluster, const Job& job, const SavePoint& point) {
  if (is_readable_on(cluster, job, point, listed_nodes(cluster))) return true;
  const Dataset* const dataset = dataset_of(cluster, job, point);
  if (dataset == nullptr) return false;
  const auto [down, unchecked] = unseen_holders(cluster, *dataset);
  return !down.empty() || !unchecked.empty();
}

bool is_unreadable(const Dataset& dataset) {
  return dataset.protection && dataset.protection->workers < 0;
}

Datasets all_output(const Cluster& cluster, const Job& job, DatasetKind kind) {
  Datasets output;
  for (auto entry = cluster.datasets.lower_bound(DatasetId{job.id});
       entry != cluster.datasets.end() && entry->first.job == job.id; ++entry)
    if (entry->first.kind == kind && entry->second.next.kept && !entry->second.deleted)
      output.push_back(&entry->second);
  return output;
}

std::vector<DatasetId> counted_output(const Cluster& cluster, const Job& job, DatasetKind kind) {
  std::vector<DatasetId> ids = kept_datasets(cluster, job.id, kind);
  const std::vector<Detour>& detours = job.durable->progress.detours;
  if (kind == DatasetKind::records) {
    std::erase_if(ids, [&](const DatasetId& id) { return is_on_a_detour(id, detours); });
    return ids;
  }
  Datasets snapshots;
  for (const DatasetId& id : std::exchange(ids, {})) snapshots.push_back(&cluster.datasets.at(id));
  for (const Dataset* snapshot : safest_of_each_step(snapshots)) ids.push_back(snapshot->id());
  return ids;
}

bool is_spare_output(const Cluster& cluster, const Dataset& dataset) {
  const DatasetId& id = dataset.id();
  const Job* const job = find(cluster.jobs, id.job);
  if (job == nullptr || !job->durable || !dataset.next.kept) return false;
  const std::vector<Detour>& detours = job->durable->progress.detours;
  if (id.kind == DatasetKind::records) return is_on_a_detour(id, detours);
  return !detours.empty() && std::ranges::count(counted_output(cluster, *job, id.kind), id) == 0;
}

Datasets starts_of_others(const Cluster& cluster, const Job& job) {
  Datasets starts;
  for (const auto& [id, other] : cluster.jobs)
    if (const std::optional<DatasetId>& start = other.spec().start;
        start && start->job == job.id && id != job.id && may_begin_at(other.next, *start))
      if (const Dataset* const dataset = dataset_of(cluster, other, {})) starts.push_back(dataset);
  return starts;
}

const Dataset* replacement_for(const Cluster& cluster, const Job& job, const Dataset& start) {
  Datasets saves = all_output(cluster, job, DatasetKind::save);
  for (const SavePoint& point : job.progress().save_points())
    if (const Dataset* const save = dataset_of(cluster, job, point); save != nullptr && point.save)
      saves.push_back(save);
  std::erase_if(saves, [&](const Dataset* save) {
    return save->id().step != start.id().step || is_unreadable(*save);
  });
  return saves.empty() ? nullptr : safest_of_each_step(saves).front();
}

Datasets output_with(const Cluster& cluster, const Job& job, const SavePoint& point) {
  Datasets output = safest_of_each_step(all_output(cluster, job, DatasetKind::save));
  for (const Dataset* records : all_output(cluster, job, DatasetKind::records))
    if (point.goes_with(records->id())) output.push_back(records);
  for (const Dataset* start : starts_of_others(cluster, job)) {
    const Dataset* const other =
        is_unreadable(*start) ? replacement_for(cluster, job, *start) : nullptr;
    output.push_back(other != nullptr ? other : start);
  }
  std::erase_if(output, [&](const Dataset* each) {
    return each->id().step > point.row.step || job.progress().has_given_up(each->id().step);
  });
  return output;
}

std::string name_of(const SavePoint& point) {
  return point.save ? fmt::format("the save of step {}", point.row.step) : "its start";
}

}  // namespace millrace::leader
