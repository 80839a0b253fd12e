#include "cluster/leader/dispatch/tree_shape.hpp"

#include <algorithm>

namespace millrace::leader {

void TreeShape::add_at(const NodeName& worker, PlaceId above) {
  const PlaceId id{above.first + 1, changes_ + 1};
  if (!workers_.try_emplace(worker, id).second) return;
  places_[id] = {above, {}, ++changes_, worker};
  with_room_.insert(id);
  std::vector<PlaceId>& below = places_.at(above).below;
  below.push_back(id);
  if (std::ssize(below) >= branches_) with_room_.erase(above);
}

void TreeShape::add(const NodeName& worker) { add_at(worker, *with_room_.begin()); }

// A newcomer may have been given its place. If it had to make way, it would take another's in turn.
void TreeShape::add_below(const NodeName& worker, const NodeName& relay, Index workers) {
  Index deepest = 1;
  for (Index left = workers; left > 0 && branches_ > 1; left /= branches_) ++deepest;
  const auto above = workers_.find(relay);
  const bool can_stay = above != workers_.end() && above->second.first < deepest &&
                        std::ssize(places_.at(above->second).below) < 2 * branches_;
  can_stay ? add_at(worker, above->second) : add(worker);
}

// The eldest below takes its place, and so on down.
std::vector<NodeName> TreeShape::remove(const NodeName& worker) {
  const auto entry = workers_.extract(worker);
  if (entry.empty()) return {};
  ++changes_;
  std::vector<NodeName> moved;
  PlaceId vacant = entry.mapped();
  for (Place* place = &places_.at(vacant); !place->below.empty(); place = &places_.at(vacant)) {
    for (const PlaceId& id : place->below) moved.push_back(places_.at(id).worker);
    const PlaceId eldest = std::ranges::min(
        place->below, {}, [&](const PlaceId& id) { return places_.at(id).arrival; });
    place->arrival = places_.at(eldest).arrival;
    place->worker = places_.at(eldest).worker;
    workers_[place->worker] = std::exchange(vacant, eldest);
  }
  const PlaceId above = places_.extract(vacant).mapped().above;
  with_room_.erase(vacant);
  std::vector<PlaceId>& beside = places_.at(above).below;
  std::erase(beside, vacant);
  if (std::ssize(beside) < branches_) with_room_.insert(above);
  return moved;
}

const NodeName* TreeShape::relay_of(const NodeName& worker) const {
  const auto entry = workers_.find(worker);
  if (entry == workers_.end()) return nullptr;
  const PlaceId& above = places_.at(entry->second).above;
  return above == kLeader ? nullptr : &places_.at(above).worker;
}

}  // namespace millrace::leader
