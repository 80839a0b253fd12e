#include "cluster/leader/dispatch/tree_shape.hpp"

namespace millrace::leader {

void TreeShape::add(const NodeName& worker) {
  if (places_.try_emplace(worker, std::ssize(workers_)).second) workers_.push_back(worker);
}

std::vector<NodeName> TreeShape::remove(const NodeName& worker) {
  const auto entry = places_.extract(worker);
  if (entry.empty()) return {};
  const Index place = entry.mapped();
  const NodeName last = std::move(workers_.back());
  workers_.pop_back();
  if (place == std::ssize(workers_)) return {};
  workers_[place] = last;
  places_[last] = place;
  std::vector<NodeName> moved{last};
  const Index end = std::min((place + 2) * branches_, std::ssize(workers_));
  for (Index child = (place + 1) * branches_; child < end; ++child)
    moved.push_back(workers_[child]);
  return moved;
}

const NodeName* TreeShape::relay_of(const NodeName& worker) const {
  const auto entry = places_.find(worker);
  if (entry == places_.end() || entry->second < branches_) return nullptr;
  return &workers_[entry->second / branches_ - 1];
}

}  // namespace millrace::leader
