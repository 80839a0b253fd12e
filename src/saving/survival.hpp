// What one shard survives, by the racks of its copies.
#pragma once

#include <algorithm>
#include <optional>

#include "saving/placement.hpp"

namespace millrace::inline saving {

// `holders` has the rack of each holder whose copy counts, and is left in no order. Any
// `data_fragments` of those give the shard, and so does its owner.
template <class Rack>
Protection survival_of(Index data_fragments, const std::optional<Rack>& owner,
                       std::vector<Rack>& holders) {
  const Index needed = std::max<Index>(data_fragments, 1), owners = owner ? 1 : 0;
  const Index workers = owners + std::max<Index>(std::ssize(holders) - needed, -1);
  if (owner) std::erase(holders, *owner);
  std::ranges::sort(holders);
  std::vector<Index> counts;  // of each rack
  counts.reserve(holders.size());
  for (std::size_t place = 0; place < holders.size(); ++place) {
    if (place == 0 || holders[place] != holders[place - 1]) counts.push_back(0);
    ++counts.back();
  }
  std::ranges::sort(counts, std::greater<>());
  Index lost = 0;  // the fewest racks that leave too few
  for (Index left = std::ssize(holders); left >= needed; ++lost) left -= counts[lost];
  return {workers, std::max<Index>(owners + lost - 1, 0)};
}

}  // namespace millrace::inline saving
