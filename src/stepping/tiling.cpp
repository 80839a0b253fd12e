#include "stepping/tiling.hpp"

namespace millrace::inline stepping {
namespace {

// In vectors. Memory gives whole rows much faster than parts, so only very long ones are cut.
constexpr Index kRowOfCutTile = 18;

Index vectors_in(Range x, Index vector) { return pitch_with_ghosts(x.size(), vector) / vector; }

Index deepest_tile(Index vectors) {
  return std::min(kMostInSlot / vectors - with_margins({}).size(), kDeepestTile);
}

// Tiles begin on vector boundaries. The last may have a few cells more than its whole vectors.
std::vector<Range> cuts_in_x(Range x, Index vector) {
  if (vectors_in(x, vector) <= kLongestRow) return {x};
  const Range vectors{0, ceil_div(x.size() + kMargin, vector) - 1};
  const Index count = ceil_div(vectors.size(), kRowOfCutTile - 2);
  std::vector<Range> ranges;
  for (Index n = 0; n < count; ++n) {
    const Range part = vectors.part(n, count);
    ranges.push_back({x.begin + part.begin * vector, x.begin + part.end * vector});
  }
  ranges.back().end = x.end;
  return ranges;
}

// The count of tiles in z that the threads finish soonest. A tile repeats a few rows of its
// neighbours, and deep tiles repeat the least. The inner tiles in x go before the outer ones.
Index count_in_z(Index groups, Index deepest, Index inner_in_x, Index outer_in_x, int threads) {
  constexpr Index kRepeatedRows = 4;
  Index best = 0;
  Index least_rows = 0;

  for (Index count = ceil_div(groups, deepest / kRowsInGroup); count <= groups; ++count) {
    const Index rows =
        (ceil_div(count * inner_in_x, threads) + ceil_div(count * outer_in_x, threads)) *
        (ceil_div(groups, count) * kRowsInGroup + kRepeatedRows);
    if (best != 0 && rows >= least_rows) continue;
    best = count;
    least_rows = rows;
  }
  return best;
}

}  // namespace

Tiling::Tiling(const Box& block, const Layout& layout, int threads, Index vector) {
  const auto reaches_out = [](Range tile, Range own, Index pencils) {
    return pencils > 1 && (tile.begin - kMargin < own.begin || tile.end + kMargin >= own.end);
  };
  const std::vector<Range> in_x = cuts_in_x(block.x, vector);
  const Index outer =
      std::ranges::count_if(in_x, [&](Range x) { return reaches_out(x, block.x, layout.in_x()); });
  Index widest = 0;
  for (const Range x : in_x) widest = std::max(widest, vectors_in(x, vector));
  const Range all{0, ceil_div(block.z.size(), kRowsInGroup)};
  groups = all.size() * std::ssize(in_x);

  // With several cores the link is the limit, and work that needs no ghosts can hide it. Thin tiles
  // along the edges in z leave the most of that.
  constexpr Index kEdgeGroups = 3;
  const bool thin_edges = threads > 1 && layout.in_z() > 1 && block.z.size() > 20 * kEdgeGroups;
  const Range middle = thin_edges ? Range{kEdgeGroups, all.end - kEdgeGroups} : all;
  std::vector<Range> in_z{{0, middle.begin}, {middle.end, all.end}};
  const Index count =
      count_in_z(middle.size(), deepest_tile(widest), std::ssize(in_x) - outer, outer, threads);
  for (Index n = 0; n < count; ++n) in_z.push_back(middle.part(n, count));

  std::vector<Tile> all_tiles;
  for (const Range part : in_z) {
    const Range z =
        Range{block.z.begin + part.begin * kRowsInGroup, block.z.begin + part.end * kRowsInGroup}
            .intersect(block.z);
    for (Index place = 0; place < std::ssize(in_x) && !part.empty(); ++place) {
      const HaloPart needs = reaches_out(z, block.z, layout.in_z())             ? HaloPart::all
                             : reaches_out(in_x[place], block.x, layout.in_x()) ? HaloPart::across_x
                                                                                : HaloPart::none;
      all_tiles.push_back({z, in_x[place], place * all.size() + part.begin, needs});
    }
  }
  std::ranges::stable_sort(all_tiles, {}, &Tile::needs);
  for (Index n = 0; Tile & tile : all_tiles) tile.number = n++;
  tiles = std::move(all_tiles);
}

std::span<const Tile> Tiling::needing(HaloPart part) const {
  const auto first = std::ranges::lower_bound(tiles, part, {}, &Tile::needs);
  const auto last = std::ranges::upper_bound(tiles, part, {}, &Tile::needs);
  return {first, last};
}

}  // namespace millrace::inline stepping
