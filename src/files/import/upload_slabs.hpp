// How a start field is cut for its upload.
#pragma once

#include "grid/grid.hpp"

namespace millrace::inline files {

// Boxes of whole lines that tile the grid, in (y, z) order. Each becomes a shard, so however large
// the field is they are about as many as a save's on the largest cluster. A pencil is told of each
// slab that it meets, so they lie in few layers, if the file can give `most_heights` at once.
inline std::vector<Box> upload_slabs(const Grid& grid, Index arrays, Index most_heights) {
  constexpr Index kSlabsOfALargeField = 8000;
  constexpr Index kMostLayers = 128;
  // Up to the larger of these, a slab can also pass through a coordinator.
  const Index usual = std::clamp<Index>(grid.points() / 1000, 1 << 18, 1 << 21) * 3 / arrays;
  const Index lines = std::max(usual / grid.nx, ceil_div(grid.ny() * grid.nz, kSlabsOfALargeField));
  const Index height =
      std::max(lines / grid.nz, std::min({ceil_div(grid.ny(), kMostLayers), lines, most_heights}));
  const Index across = ceil_div(grid.nz, lines / height);
  const Box all = grid.cells();
  std::vector<Box> slabs;
  for (Index j = 0; j < grid.ny(); j += height)
    for (Index k = 0; k < across; ++k)
      slabs.push_back({all.y.intersect({j, j + height}), all.z.part(k, across), all.x});
  return slabs;
}

}  // namespace millrace::inline files
