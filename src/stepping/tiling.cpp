#include "stepping/tiling.hpp"

namespace millrace::inline stepping {
namespace {

// In vectors. Memory gives whole rows much faster than parts, so only very long ones are cut.
constexpr Index kRowOfCutTile = 18;

Index vectors_in(Range x, Index vector) { return pitch_with_ghosts(x.size(), vector) / vector; }

Index deepest_tile(Index vectors) {
  return std::min((std::getenv("SLOT") ? std::atol(std::getenv("SLOT")) : kMostInSlot) / vectors - with_margins({}).size(), kDeepestTile);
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

// A tile repeats about so many rows of its neighbours' work.
constexpr Index kRepeatedRows = 4;
// Work that needs no ghosts can hide a slow link. Thin tiles along the edges in z leave the most of
// it. But the threads must then meet between the kinds of tiles, which may cost this much at most.
constexpr Index kEdgeGroups = 3;
constexpr double kWorthOfOverlap = 1.05;

// The ways to cut one block.
class Cuts {
 public:
  Cuts(const Box& block, const Layout& layout, Index vector)
      : block_(block),
        layout_(layout),
        in_x_(cuts_in_x(block.x, vector)),
        groups_(ceil_div(block.z.size(), kRowsInGroup)) {
    Index widest = 0;
    for (const Range x : in_x_) widest = std::max(widest, vectors_in(x, vector));
    deepest_ = deepest_tile(widest) / kRowsInGroup;
  }

  Index groups() const { return groups_ * std::ssize(in_x_); }

  // Of those with so many groups at each edge in z, the one that the threads finish soonest.
  std::vector<Tile> best(Index edge, bool overlaps, int threads) const {
    const Range middle{edge, groups_ - edge};
    const Index fewest = ceil_div(middle.size(), deepest_);
    std::vector<Tile> best;
    for (Index count = fewest; count <= std::min(middle.size(), fewest + 2 * (threads - 1));
         ++count) {
      std::vector<Tile> tiles = tiles_of(middle, count, overlaps);
      if (best.empty() || rows_taken(tiles, threads) < rows_taken(best, threads))
        best = std::move(tiles);
    }
    return best;
  }

  // By the busiest thread.
  static Index rows_taken(std::span<const Tile> tiles, int threads) {
    Index rows = 0;
    for (const HaloPart part : kHaloParts) {
      Index count = 0, deepest = 0;
      for (const Tile& tile : tiles) {
        if (tile.needs != part) continue;
        ++count;
        deepest = std::max(deepest, tile.z.size() + kRepeatedRows);
      }
      rows += ceil_div(count, threads) * deepest;
    }
    return rows;
  }

 private:
  HaloPart needs_of(Range z, Range x, bool overlaps) const {
    const auto reaches_out = [&](Range tile, Range own, Index pencils) {
      return pencils > 1 &&
             (!overlaps || tile.begin - kMargin < own.begin || tile.end + kMargin >= own.end);
    };
    return reaches_out(z, block_.z, layout_.in_z())   ? HaloPart::all
           : reaches_out(x, block_.x, layout_.in_x()) ? HaloPart::across_x
                                                      : HaloPart::none;
  }

  std::vector<Tile> tiles_of(Range middle, Index count, bool overlaps) const {
    std::vector<Range> in_z{{0, middle.begin}, {middle.end, groups_}};
    for (Index n = 0; n < count; ++n) in_z.push_back(middle.part(n, count));
    std::vector<Tile> tiles;
    for (const Range part : in_z) {
      const Range z = Range{block_.z.begin + part.begin * kRowsInGroup,
                            block_.z.begin + part.end * kRowsInGroup}
                          .intersect(block_.z);
      for (Index place = 0; place < std::ssize(in_x_) && !part.empty(); ++place)
        tiles.push_back(
            {z, in_x_[place], place * groups_ + part.begin, needs_of(z, in_x_[place], overlaps)});
    }
    return tiles;
  }

  const Box& block_;
  const Layout& layout_;
  const std::vector<Range> in_x_;
  const Index groups_;  // in z
  Index deepest_;       // in groups
};

}  // namespace

Tiling::Tiling(const Box& block, const Layout& layout, int threads, Index vector) {
  const Cuts cuts(block, layout, vector);
  groups = cuts.groups();
  const bool thin_edges = threads > 1 && layout.in_z() > 1 && block.z.size() > 20 * kEdgeGroups;
  std::vector<Tile> chosen = cuts.best(thin_edges ? kEdgeGroups : 0, true, threads);
  if (std::vector<Tile> even = cuts.best(0, false, threads);
      kWorthOfOverlap * Cuts::rows_taken(even, threads) < Cuts::rows_taken(chosen, threads))
    chosen = std::move(even);
  std::ranges::stable_sort(chosen, {}, &Tile::needs);
  for (Index n = 0; Tile & tile : chosen) tile.number = n++;
  for (const Tile& tile : chosen)
    largest_sheet = std::max(
        largest_sheet, with_margins(tile.z).size() * pitch_with_ghosts(tile.x.size(), vector));
  tiles = std::move(chosen);
}

std::span<const Tile> Tiling::needing(HaloPart part) const {
  const auto first = std::ranges::lower_bound(tiles, part, {}, &Tile::needs);
  const auto last = std::ranges::upper_bound(tiles, part, {}, &Tile::needs);
  return {first, last};
}

}  // namespace millrace::inline stepping
