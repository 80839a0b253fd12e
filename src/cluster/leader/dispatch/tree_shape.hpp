// Which worker relays for which. Workers hear of a move at different times, but none can come to
// wait for itself, since every relay that it is ever given arrived before it. A loss moves only a
// few others, and a new leader takes the tree as it finds it.
#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "saving/dataset.hpp"

namespace millrace::leader {

class TreeShape {
 public:
  explicit TreeShape(Index branches) : branches_(branches) {}

  Index branches() const { return branches_; }
  Index changes() const { return changes_; }
  // As near to the leader as there is room.
  void add(const NodeName& worker);
  // Below the relay that it has, unless that is far too busy, or too deep for so many workers.
  void add_below(const NodeName& worker, const NodeName& relay, Index workers);
  // Returns the workers whose relays may have changed.
  std::vector<NodeName> remove(const NodeName& worker);
  // Null for one that is directly below the leader, or not in the tree.
  const NodeName* relay_of(const NodeName& worker) const;

 private:
  using PlaceId = std::pair<Index, Index>;  // its depth, and the arrival for which it was made
  static constexpr PlaceId kLeader{};
  struct Place {
    PlaceId above;
    std::vector<PlaceId> below;
    Index arrival = 0;  // of the worker that now has it
    NodeName worker;
  };

  void add_at(const NodeName& worker, PlaceId above);

  Index branches_;
  Index changes_ = 0;  // each arrival has the next number, and so has each removal
  std::map<PlaceId, Place> places_{{kLeader, {}}};
  std::set<PlaceId> with_room_{kLeader};
  std::unordered_map<NodeName, PlaceId> workers_;
};

}  // namespace millrace::leader
