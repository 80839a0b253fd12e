// Which worker relays for which. They fill the places of a heap in the order of their arrival, and
// the last takes the place of one that goes. So a loss moves only a few others.
#pragma once

#include <unordered_map>

#include "saving/dataset.hpp"

namespace millrace::leader {

class TreeShape {
 public:
  explicit TreeShape(Index branches) : branches_(branches) {}

  void add(const NodeName& worker);
  // Returns the workers whose relays have changed.
  std::vector<NodeName> remove(const NodeName& worker);
  // Null for one that is directly below the leader, or not in the tree.
  const NodeName* relay_of(const NodeName& worker) const;

 private:
  Index branches_;
  std::vector<NodeName> workers_;
  std::unordered_map<NodeName, Index> places_;
};

}  // namespace millrace::leader
