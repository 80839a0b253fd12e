#include "cluster/leader/data/cover.hpp"

namespace millrace::leader {
namespace {

// A worker without a label is a rack of its own.
const std::string& rack_of(const Worker& worker) {
  return worker.rack().empty() ? worker.name() : worker.rack();
}

void narrow(std::optional<std::set<std::string>>& names, const std::set<std::string>& to) {
  if (!names) names = to;
  std::erase_if(*names, [&](const std::string& name) { return !to.contains(name); });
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
  std::set<std::string> whole_on, whole_in;
  for (const NodeName& node : nodes_of(shard))
    if (copy_on(shard, node) == CopyKind{}) {
      whole_on.insert(node);
      whole_in.insert(up_.at(node).rack);
    }
  if (protection.workers < std::max<Index>(wanted_.workers, 0)) narrow(whole_on_, whole_on);
  if (protection.racks >= wanted_.racks) return;
  if (wanted_.racks > 1) return narrow(fatal_racks_, whole_in);
  for (const NodeName& node : nodes_of(shard))
    if (const std::string& rack = up_.at(node).rack; !is_readable(
            shard, [&](const auto& other) { return !other.empty() && up_.at(other).rack != rack; }))
      narrow(fatal_racks_, {rack});
}

bool Cover::includes(const Worker& worker) const {
  return (!whole_on_ || whole_on_->contains(worker.name())) &&
         (!fatal_racks_ || fatal_racks_->contains(rack_of(worker)));
}

}  // namespace millrace::leader
