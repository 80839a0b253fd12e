// How a block is cut into tiles, and the sums that are gathered over them.
#pragma once

#include <vector>

#include "base/table.hpp"
#include "stepping/block.hpp"

namespace millrace::inline stepping {

// The most rows in a strip, which is a part of a tile that is made again: see strip_repeater.hpp.
inline constexpr Index kMostRowsOfStrip = 16;

struct Tile {
  Range z, x;
  Index first_group = 0;  // among the groups of rows of one of the block's planes
  HaloPart needs = HaloPart::all;
  Index number = 0;  // its place among the block's
};

// The cuts in x depend on the block alone. Those in z depend on the threads too, but fall between
// groups of rows, so no bit depends on them.
struct Tiling {
  // `vector` is the count of cells in the widest one.
  Tiling(const Box& block, const Layout& layout, int threads, Index vector, Index scalars);

  // Those that need this part of the halo, and no more.
  std::span<const Tile> needing(HaloPart part) const;

  Table<Tile> tiles;        // in order of their needs
  Index groups = 0;         // in a plane
  Index largest_sheet = 0;  // the most values that a tile has in a slot
};

// A T for each group of rows in each plane of a block. After a plane's groups come those of a
// strip, which count for nothing.
template <class T>
class GroupSums {
 public:
  GroupSums(const Tiling& tiling, Index ny) : groups_(tiling.groups), values_(stride() * ny) {}

  T* of(const Tile& tile, Index j) { return &values_[j * stride() + tile.first_group]; }

  T total(Index j) const {
    T sum;
    for (Index group = 0; group < groups_; ++group) sum.add(values_[j * stride() + group]);
    return sum;
  }

 private:
  Index stride() const { return groups_ + kMostRowsOfStrip / kRowsInGroup; }

  Index groups_;
  std::vector<T> values_;
};

}  // namespace millrace::inline stepping
