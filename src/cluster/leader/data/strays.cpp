#include "cluster/leader/data/strays.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/machines/health.hpp"

namespace millrace::leader {
namespace {

constexpr std::size_t kMostListingsAtOnce = 16;  // of one worker
constexpr double kPassOverSeconds = 60;

}  // namespace

bool ask_for_listing(Cluster& cluster, const Dataset& dataset, Worker& worker) {
  if (!worker.up() || !std::ranges::binary_search(worker.inventory, dataset.id()) ||
      dataset.strays.listed_by.contains(worker.name()))
    return false;
  if (worker.to_list.insert(dataset.id()).second) cluster.to_order.insert(worker.name());
  return true;
}

void look_for_strays(Cluster& cluster, Dataset& dataset) {
  if (dataset.strays.stale_at <= cluster.now) dataset.strays = {};
  if (std::exchange(dataset.strays.asked_at, cluster.now) == cluster.now) return;
  for (auto& [name, worker] : cluster.workers) ask_for_listing(cluster, dataset, worker);
}

void take_listings(Cluster& cluster, Worker& worker, std::span<const Listing> listings) {
  for (const auto& [id, copies] : listings) {
    Dataset* const dataset = find_committed(cluster, id);
    if (worker.to_list.erase(id) == 0 || dataset == nullptr) continue;
    dataset->strays.listed_by.insert(worker.name());
    for (const auto& [rank, kind] : copies)
      dataset->strays.copies[rank].emplace(worker.name(), kind);
    dataset->inspect_at = cluster.now;
  }
}

std::vector<DatasetId> datasets_to_list(const Worker& worker) {
  const auto first = worker.to_list.begin();
  return {first, std::next(first, std::min(worker.to_list.size(), kMostListingsAtOnce))};
}

UnseenHolders unseen_holders(const Cluster& cluster, const Dataset& dataset) {
  UnseenHolders unseen;
  const bool is_being_checked = !dataset.repairs.empty() || dataset.mended ||
                                dataset.inspect_at <= cluster.now ||
                                cluster.is_touched.contains(dataset.id());
  for (const NodeName& name : dataset.next.copies.former_holders()) {
    const Worker* const worker = find(cluster.workers, name);
    if (worker == nullptr) continue;
    if (worker->record.down)
      unseen.down.insert(name);
    else if (is_being_checked || worker->checked_at == kLongAgo ||
             (std::ranges::binary_search(worker->inventory, dataset.id()) &&
              !dataset.strays.listed_by.contains(name)))
      unseen.unchecked.insert(name);
  }
  return unseen;
}

bool may_return(const Cluster& cluster, const Dataset& dataset) {
  const auto [down, unchecked] = unseen_holders(cluster, dataset);
  return !down.empty() || !unchecked.empty() ||
         protection_on(dataset.next, listed_nodes(cluster)).workers >= 0;
}

Placement with_strays(const Dataset& dataset, Rank rank, const Holdings& holdings,
                      const Sites& sites, const std::function<bool(const NodeName&)>& may_hold) {
  std::vector<std::pair<NodeName, CopyKind>> copies;
  for (const NodeName& node : nodes_of(holdings.sound))
    copies.emplace_back(node, copy_on(holdings.sound, node).value());
  if (const auto* const listed = find(dataset.strays.copies, rank))
    for (const auto& [node, kind] : *listed)
      if (copy_on(holdings.named, node) != kind && sites.contains(node) && may_hold(node))
        copies.emplace_back(node, kind);
  // Copies on a disk that is about to go count for nothing, unless they are the last resort.
  Sites own;
  for (const auto& [node, kind] : copies) {
    Site& site = own[node] = sites.at(node);
    site.is_doomed = site.is_doomed && !may_hold(node);
  }
  return assemble(copies, own);
}

void pass_over_stray(const Cluster& cluster, Dataset& dataset, const ShardCopy& copy,
                     CopyKind kind) {
  dataset.strays.copies[copy.first].erase({copy.second, kind});
  dataset.strays.stale_at = std::min(dataset.strays.stale_at, cluster.now + kPassOverSeconds);
}

}  // namespace millrace::leader
