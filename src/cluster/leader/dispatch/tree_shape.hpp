// Which worker relays for which. They form a heap by the order of their arrival, so a loss moves
// only a few others. Workers hear of a move at different times, but none can come to wait for
// itself, since every relay that it is ever given arrived before it.
#pragma once

#include <optional>
#include <span>
#include <unordered_map>

#include "saving/dataset.hpp"

namespace millrace::leader {

class TreeShape {
 public:
  explicit TreeShape(Index branches) : branches_(branches) {}

  Index branches() const { return branches_; }
  Index changes() const { return changes_; }
  void add(const NodeName& worker);
  // Returns the workers whose relays may have changed.
  std::vector<NodeName> remove(const NodeName& worker);
  // Null for one that is directly below the leader, or not in the tree.
  const NodeName* relay_of(const NodeName& worker) const;

 private:
  struct Entry {
    Index arrival = 0;
    NodeName name;
  };

  Index parent_of(Index place) const { return place / branches_ - 1; }  // -1 for the leader
  std::span<const Entry> children_of(Index place) const;
  // With which the worker there must change places. Nothing if it is in order.
  std::optional<Index> better_place(Index place) const;

  Index branches_;
  Index changes_ = 0;  // each arrival has the next number, and so has each removal
  std::vector<Entry> workers_;
  std::unordered_map<NodeName, Index> places_;
};

}  // namespace millrace::leader
