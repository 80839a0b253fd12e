#include "cluster/leader/dispatch/tree_shape.hpp"

#include <algorithm>

namespace millrace::leader {

void TreeShape::add(const NodeName& worker) {
  if (places_.try_emplace(worker, std::ssize(workers_)).second)
    workers_.push_back({++changes_, worker});
}

std::span<const TreeShape::Entry> TreeShape::children_of(Index place) const {
  const Index first = std::min((place + 1) * branches_, std::ssize(workers_));
  return std::span(workers_).subspan(first, std::min(branches_, std::ssize(workers_) - first));
}

std::optional<Index> TreeShape::better_place(Index place) const {
  const Index arrival = workers_[place].arrival;
  if (const Index parent = parent_of(place); parent >= 0 && workers_[parent].arrival > arrival)
    return parent;
  const std::span<const Entry> children = children_of(place);
  const auto eldest = std::ranges::min_element(children, {}, &Entry::arrival);
  if (eldest == children.end() || eldest->arrival > arrival) return std::nullopt;
  return places_.at(eldest->name);
}

std::vector<NodeName> TreeShape::remove(const NodeName& worker) {
  const auto entry = places_.extract(worker);
  if (entry.empty()) return {};
  ++changes_;
  std::optional<Index> next = entry.mapped();
  std::swap(workers_[*next], workers_.back());
  workers_.pop_back();
  if (next == std::ssize(workers_)) return {};
  std::vector<NodeName> moved;
  while (next) {
    const Index place = *next;
    next = better_place(place);
    if (next) std::swap(workers_[place], workers_[*next]);
    places_[workers_[place].name] = place;
    moved.push_back(workers_[place].name);
    for (const Entry& child : children_of(place)) moved.push_back(child.name);
  }
  return moved;
}

const NodeName* TreeShape::relay_of(const NodeName& worker) const {
  const auto entry = places_.find(worker);
  if (entry == places_.end() || entry->second < branches_) return nullptr;
  return &workers_[parent_of(entry->second)].name;
}

}  // namespace millrace::leader
