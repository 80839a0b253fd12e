#include "cluster/leader/data/needs.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/goal.hpp"
#include "cluster/leader/data/save_points.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

// No job may take an upload that has lost a slab, and its client is told to send that slab again.
// So what a node has of it is of no use.
bool holds_only_lost_slabs(const Cluster& cluster, const Dataset& dataset, const NodeName& node) {
  const auto is_of_use = [&](const ShardRecord& slab) {
    return has_copy(slab.placement, node) && has_slab(cluster, &dataset, slab.rank);
  };
  return is_unclaimed_upload(cluster, dataset) &&
         std::ranges::none_of(dataset.next.manifest.shards, is_of_use) &&
         (!dataset.durable || std::ranges::none_of(dataset.durable->manifest.shards, is_of_use));
}

// A new leader has yet to measure it.
bool lacks_a_shard(const Cluster& cluster, const Dataset& dataset) {
  if (dataset.protection) return is_unreadable(dataset);
  return std::ranges::any_of(dataset.next.manifest.shards, [&](const ShardRecord& shard) {
    return is_lost(cluster, dataset.next, shard);
  });
}

// Until a new leader has heard the named holders or given them up, it only presumes their copies.
bool is_surely_safe(const Cluster& cluster, const Dataset& dataset) {
  const Index wanted =
      std::clamp<Index>(std::ssize(cluster.storage) - 1, 0, kFullProtection.workers);
  const auto is_presumed = [&](const NodeName& name) {
    const Worker* const holder = find(cluster.workers, name);
    return holder != nullptr && !holder->heard && !holder->record.down;
  };
  return dataset.protection && dataset.protection->workers >= wanted &&
         std::ranges::none_of(dataset.nodes.names(), is_presumed);
}

// The files that a drain has left behind are only a last resort, or each crash would make drained
// workers needed again. Those that are about to go, or that the records know nothing of, as after a
// restore, are not let go so lightly.
bool may_need_strays(const Cluster& cluster, const Dataset& dataset, const Worker& worker) {
  if (dataset.deleted || !may_have_files(cluster, dataset, worker)) return false;
  if (worker.up() && (worker.is_doomed() || !dataset.next.copies.is_former_holder(worker.name())))
    return dataset.durable && !is_surely_safe(cluster, dataset);
  return lacks_a_shard(cluster, dataset);
}

}  // namespace

Needs::Needs(const Cluster& cluster, const Protection& asked, std::vector<StorageNode> sure)
    : asked_(asked),
      sure_(std::move(sure)),
      listed_(listed_nodes(cluster)),
      most_kept_(most_that_is_kept(asked)) {
  // One rack may have grown too large for the rest to hold its data.
  if (asked.racks == 0) most_kept_.racks = up_to_full(best_protection(listed_)).racks;
}

// A repair leaves the copies of absent workers out of the manifest, and finds them again if they
// are needed. So a dataset may be as safe as it ever was.
Protection Needs::wanted_for(const Dataset* dataset, const std::optional<Protection>& had) const {
  if (dataset == nullptr) return weakest(had.value_or(kFullProtection), asked_);
  const Copies& copies = dataset->next.copies;
  const Index depth = std::max(kFullProtection.workers, copies.former_depth());
  const Protection once =
      had.value_or(Protection{depth, copies.former_holders().empty() ? 1 : depth});
  return strongest(weakest(once, asked_),
                   weakest(protection_on(dataset->next, listed_), most_kept_));
}

// Copies on a worker that has restarted count once they are checked.
bool Needs::gives(const Dataset* dataset, const Protection& wanted) const {
  return dataset != nullptr &&
         (dataset->protection ? *dataset->protection >= wanted
                              : !dataset->next.copies.has_unchecked()) &&
         protection_on(dataset->next, sure_) >= wanted;
}

bool may_have_files(const Cluster& cluster, const Dataset& dataset, const Worker& worker) {
  const bool has_told = worker.checked_at != kLongAgo;
  const bool has_listed = std::ranges::binary_search(worker.inventory, dataset.id());
  if (worker.up() && has_told) return has_listed;
  return dataset.next.copies.is_former_holder(worker.name()) ||
         (dataset.next.era != cluster.era && (has_listed || !has_told));
}

bool needs_worker(const Cluster& cluster, const Dataset& dataset, const Worker& worker) {
  const NodeName& node = worker.name();
  const auto is_sent = [&](const auto& entry) {
    const auto& [runner, id] = entry.second;
    return has_copy(cluster.workers.at(runner).repairs.at(id).task.record.placement, node);
  };
  if (dataset.repairs.empty() && holds_only_lost_slabs(cluster, dataset, node)) return false;
  return dataset.nodes.contains(node) || std::ranges::any_of(dataset.repairs, is_sent) ||
         !shards_on(dataset, node).empty() || may_need_strays(cluster, dataset, worker);
}

std::optional<DatasetId> needed_without_manifest(const Cluster& cluster, const Worker& worker) {
  for (const DatasetId& id : worker.unlisted) {
    const bool* const is_given_up = find(cluster.lost_datasets, id);
    if (!cluster.datasets.contains(id) &&
        (is_given_up != nullptr ? !*is_given_up : may_hold_missing_records(cluster, id)))
      return id;
  }
  return std::nullopt;
}

}  // namespace millrace::leader
