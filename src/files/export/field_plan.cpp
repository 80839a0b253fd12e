#include "files/export/field_plan.hpp"

#include <map>
#include <set>

#include "files/slabs.hpp"
#include "kernels/coding/exact_coding.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kMostPointsInATile = 3 << 20;

// The stretches of `whole` along one axis in which no block begins or ends.
std::vector<Range> stretches_of(Range whole, const std::vector<Box>& blocks, Range Box::*axis) {
  std::set<Index> edges{whole.end};
  for (const Box& block : blocks)
    for (const Index edge : {(block.*axis).begin, (block.*axis).end})
      if (whole.begin < edge && edge < whole.end) edges.insert(edge);
  std::vector<Range> stretches;
  stretches.reserve(edges.size());
  for (Index begin = whole.begin; const Index end : edges)
    stretches.push_back({std::exchange(begin, end), end});
  return stretches;
}

std::vector<Box> places_in(const std::vector<Box>& blocks, const Selection& selection) {
  std::vector<Box> places;
  for (const Box& block : blocks)
    if (const Box own = selection.places_in(block); !own.empty()) places.push_back(own);
  return places;
}

// Cuts a row of places where the bricks of its `blocks` end, since a brick is fetched and decoded
// whole. Only a row of bricks that is too large to hold is cut further.
std::vector<Box> cuts_of(const Box& row, const std::vector<Box>& blocks,
                         const Selection& selection) {
  const Box cells = selection.source_of(row), block = blocks.empty() ? cells : blocks.front();
  const Index wanted =
      std::min(std::max<Index>(std::ssize(blocks), 1) * kPointsFromAMachine, kMostPointsInATile);
  const Index layers = wanted / (Bricks::kPlanes * cells.z.size() * cells.x.size());
  const Index planes = Bricks::kPlanes * (selection.y_stride > 1 ? 1 : std::max<Index>(layers, 1));
  const Bricks across({{0, 1}, block.z, {0, 1}});
  std::vector<Box> cuts;
  for (Index strip = 0; strip < (layers > 0 ? 1 : across.count()); ++strip)
    for (Index j = block.y.begin; j < block.y.end; j += planes) {
      const Range z = layers > 0 ? block.z : across[strip].z;
      const Box places = selection.places_in({{j, j + planes}, z, cells.x}).intersect(row);
      if (places.empty()) continue;
      const Index most = kMostPointsInATile * places.size() / selection.source_of(places).size();
      std::ranges::copy(slabs_of(places, most), std::back_inserter(cuts));
    }
  return cuts;
}

// The tiles of one variable over a row of blocks along x.
std::vector<Tile> tiles_in(const Box& row, const std::vector<Box>& cuts, Variable variable,
                           Index region, const Selection& selection) {
  std::vector<Tile> tiles;
  tiles.reserve(cuts.size());
  for (const Box& places : cuts)
    tiles.push_back({variable, region, selection.source_of(places), places});

  const Range top{row.y.end, selection.places_of(variable, row).y.end};
  const Index face = selection.top_face();
  for (const Box& below : cuts) {
    if (top.empty() || below.y.end != top.begin) continue;
    const Box places{top, below.z, below.x};
    tiles.push_back({variable, region, selection.source_of(places), places});
    tiles.back().source.y = {face, face + 1};
  }
  return tiles;
}

}  // namespace

Box Selection::written() const { return places_in(box); }

Box Selection::source_of(const Box& places) const {
  const auto along = [](Range range, Index first, Index stride) {
    return Range{first + range.begin * stride, first + (range.end - 1) * stride + 1};
  };
  return {along(places.y, box.y.begin, y_stride), along(places.z, box.z.begin, z_stride),
          along(places.x, box.x.begin, x_stride)};
}

Box Selection::places_in(const Box& cells) const {
  const Box shared = cells.intersect(box);
  const auto along = [](Range range, Index first, Index stride) {
    return Range{ceil_div(range.begin - first, stride), ceil_div(range.end - first, stride)};
  };
  if (shared.empty()) return {};
  return {along(shared.y, box.y.begin, y_stride), along(shared.z, box.z.begin, z_stride),
          along(shared.x, box.x.begin, x_stride)};
}

Box Selection::places_of(Variable variable, const Box& region) const {
  Box places = region;
  if (variable == Variable::v && region.y.end == written().y.end) ++places.y.end;
  return places;
}

std::vector<Box> regions_of(const Part& part, const Selection& selection,
                            const std::vector<Box>& blocks) {
  const Box all = selection.written();
  const Range lines = part.of({0, all.y.size() * all.z.size()});
  std::vector<Box> regions;
  for (const Range strip : stretches_of(all.z, places_in(blocks, selection), &Box::z)) {
    const auto plane_at = [&](Index line) {
      return ceil_div(std::max<Index>(line - strip.begin * all.y.size(), 0), strip.size());
    };
    const Box region{all.y.intersect({plane_at(lines.begin), plane_at(lines.end)}), strip, all.x};
    if (region.empty()) continue;
    if (!regions.empty() && regions.back().y == region.y && regions.back().z.end == strip.begin)
      regions.back().z.end = strip.end;
    else
      regions.push_back(region);
  }
  return regions;
}

std::vector<Tile> tiles_of(const std::vector<Box>& regions, const Selection& selection,
                           const std::vector<Box>& blocks, const std::vector<Variable>& variables) {
  const std::vector<Box> held = places_in(blocks, selection);
  std::map<std::array<Index, 4>, Tile> ordered;  // by group, turn, variable and row
  Index machines_before = 0;
  for (Index region = 0; region < std::ssize(regions); ++region) {
    for (const Range z : stretches_of(regions[region].z, held, &Box::z)) {
      for (const Range y : stretches_of(regions[region].y, held, &Box::y)) {
        const Box row{y, z, regions[region].x};
        const Box cells = selection.source_of(row);
        std::vector<Box> in_row;
        for (const Box& block : blocks)
          if (!block.intersect(cells).empty() && !selection.places_in(block).empty())
            in_row.push_back(block);
        const std::vector<Box> cuts = cuts_of(row, in_row, selection);
        const Index group = machines_before / kMachinesAtOnce;
        for (const Variable variable : variables)
          for (Index turn = 0; const Tile& tile : tiles_in(row, cuts, variable, region, selection))
            ordered[{group, turn++, index_of(variable), machines_before}] = tile;
        machines_before += std::max<Index>(std::ssize(in_row), 1);
      }
    }
  }
  std::vector<Tile> tiles;
  tiles.reserve(ordered.size());
  for (const auto& [place, tile] : ordered) tiles.push_back(tile);
  return tiles;
}

}  // namespace millrace::inline files
