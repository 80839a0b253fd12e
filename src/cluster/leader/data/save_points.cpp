#include "cluster/leader/data/save_points.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {

const Dataset* dataset_of(const Cluster& cluster, const Job& job, const SavePoint& point) {
  const std::optional<DatasetId>& id = point.save ? point.save : job.spec().start;
  const Dataset* const dataset = id ? find(cluster.datasets, *id) : nullptr;
  return dataset != nullptr && !dataset->deleted ? dataset : nullptr;
}

Protection protection_of(const Cluster& cluster, const Job& job, const SavePoint& point,
                         std::span<const StorageNode> nodes) {
  if (!point.save && !job.spec().start) return best_protection(nodes, size_of(cluster));
  const Dataset* const dataset = dataset_of(cluster, job, point);
  return dataset != nullptr ? protection_on(dataset->next, nodes) : Protection{-1, 0};
}

bool is_unreadable(const Dataset& dataset) {
  return dataset.protection && dataset.protection->workers < 0;
}

std::vector<const Dataset*> output_of(const Cluster& cluster, const Job& job) {
  std::set<DatasetId> starts;
  for (const auto& [id, other] : cluster.jobs)
    if (const std::optional<DatasetId>& start = other.spec().start;
        start && start->job == job.id && other.shown_id() != job.id &&
        may_begin_at(other.next, *start))
      starts.insert(*start);
  std::vector<const Dataset*> output;
  for (auto entry = cluster.datasets.lower_bound(DatasetId{job.id});
       entry != cluster.datasets.end() && entry->first.job == job.id; ++entry)
    if (!entry->second.deleted && (entry->second.next.kept || starts.contains(entry->first)))
      output.push_back(&entry->second);
  std::ranges::stable_sort(output, {}, [](const Dataset* each) {
    return std::pair(each->id().step, each->id().kind == DatasetKind::save);
  });
  return output;
}

std::string name_of(const SavePoint& point) {
  return point.save ? fmt::format("the save of step {}", point.row.step) : "its start";
}

}  // namespace millrace::leader
