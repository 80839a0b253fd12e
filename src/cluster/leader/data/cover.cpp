#include "cluster/leader/data/cover.hpp"

namespace millrace::leader {
namespace {

// A worker without a label is a rack of its own.
const std::string& rack_of(const Worker& worker) {
  return worker.info().rack.empty() ? worker.name() : worker.info().rack;
}

}  // namespace

Cover::Cover(const Cluster& cluster, const Protection& wanted) : wanted_(wanted) {
  for (const auto& [name, worker] : cluster.workers)
    if (worker.up()) up_[name] = {rack_of(worker)};
}

void Cover::add(const Dataset* dataset) {
  if (dataset == nullptr) return add(Placement{});
  const Copies& copies = dataset->next.copies;
  for (const ShardRecord& shard : dataset->next.manifest.shards)
    add(only_where(shard.placement, [&](const NodeName& node) {
      return up_.contains(node) && !copies.is_bad(shard.rank, node) &&
             !copies.is_unchecked(shard.rank, node);
    }));
}

void Cover::add(const Placement& shard) {
  const Protection protection = protection_at(shard, up_);
  if (protection.workers < std::max<Index>(wanted_.workers, 0)) {
    std::set<NodeName> whole_on;
    for (const NodeName& node : nodes_of(shard))
      if (copy_on(shard, node) == CopyKind{} && (!whole_on_ || whole_on_->contains(node)))
        whole_on.insert(node);
    whole_on_ = std::move(whole_on);
  }
  if (!wanted_.rack || protection.rack) return;
  for (const NodeName& node : nodes_of(shard))
    if (const std::string& rack = up_.at(node).rack; !is_readable(
            shard, [&](const auto& other) { return !other.empty() && up_.at(other).rack != rack; }))
      fatal_racks_.insert(rack);
}

bool Cover::includes(const Worker& worker) const {
  return (!whole_on_ || whole_on_->contains(worker.name())) &&
         fatal_racks_.size() == fatal_racks_.count(rack_of(worker));
}

}  // namespace millrace::leader
