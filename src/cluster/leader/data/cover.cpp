#include "cluster/leader/data/cover.hpp"

#include "cluster/leader/data/datasets.hpp"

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
  const std::vector<Placement> sound = sound_placements(dataset->next);
  for (std::size_t place = 0; place < sound.size(); ++place) {
    const std::set<NodeName>* const doubted =
        find(dataset->unverified, dataset->next.manifest.shards[place].rank);
    add(only_where(sound[place], [&](const NodeName& node) {
      return up_.contains(node) && (doubted == nullptr || !doubted->contains(node));
    }));
  }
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
