// Cutting a box into slabs that are small enough to hold and to send.
#pragma once

#include <vector>

#include "grid/box.hpp"

namespace millrace::inline files {

// Of a slab that is read from a cluster: enough to hide the cost of asking for it.
inline constexpr Index kSlabPoints = 1 << 19;

// Of what a worker is asked for at once, since a job that runs on it waits meanwhile.
inline constexpr Index kPointsFromAMachine = 1 << 17;
// So many workers take turns until their shards are done. With fewer, each would give much of its
// time. With all of them, each route would lie idle between two turns, and be slow to wake.
inline constexpr Index kMachinesAtOnce = 32;

// Boxes that tile `box` in (y, z, x) order, each of whole lines, and of at most `most_points` or
// one line.
inline std::vector<Box> slabs_of(const Box& box, Index most_points) {
  if (box.empty()) return {};
  const Index lines = std::max<Index>(most_points / box.x.size(), 1);
  const Index planes = std::max<Index>(lines / box.z.size(), 1);
  std::vector<Box> slabs;
  for (Index j = box.y.begin; j < box.y.end; j += planes)
    for (Index k = box.z.begin; k < box.z.end; k += lines)
      slabs.push_back(box.intersect({{j, j + planes}, {k, k + lines}, box.x}));
  return slabs;
}

}  // namespace millrace::inline files
