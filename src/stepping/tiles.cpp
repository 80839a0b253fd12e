#include "stepping/tiles.hpp"

namespace millrace {
namespace {

constexpr Index kCellsInStrip = 4096;  // about twenty strips are in use, in a cache of 1 MB
constexpr Index kNarrowest = 4;
constexpr Index kEndPlanes = 4;  // computed early, for the neighbours in y
constexpr Index kLowest = 8;
constexpr Index kTilesPerThread = 4;

// Outside the band, also cuts at `core`'s ends.
std::vector<Range> layers(Range y, Range core, const Band& band, Index highest) {
  std::vector<Range> found;
  for (Index begin = y.begin, end = begin + 1; begin < y.end; begin = end++) {
    if (band.contains(begin)) {
      while (end < y.end && band.joins(end)) ++end;
      found.push_back({begin, end});
    } else {
      while (end < y.end && !band.contains(end) && end != core.begin && end != core.end) ++end;
      for (const Range part : split({begin, end}, highest)) found.push_back(part);
    }
  }
  return found;
}

}  // namespace

Tiles::Tiles(const Block& block, const Band& band) : threads_(block.team.threads) {
  const Box& box = block.box;
  const Index wanted = threads_.size() == 1 ? 1 : kTilesPerThread * threads_.size();
  const bool has_sides = block.team.layout.columns() > 1;
  const Range core{box.y.begin + (block.on_lower_wall() ? 0 : kEndPlanes),
                   box.y.end - (block.on_upper_wall() ? 0 : kEndPlanes)};

  widest_ = std::min(kCellsInStrip / box.x.size(), box.z.size() / (has_sides ? 8 : 1));
  widest_ = std::max(std::min(widest_, box.z.size() * 4 / wanted), kNarrowest);
  const std::vector<Range> strips = split(box.z, widest_);
  const Index layer_count = ceil_div(wanted, std::ssize(strips));
  const Index highest = std::max(ceil_div(box.y.size(), layer_count), kLowest);

  std::array<std::vector<Tile>, 3> groups;
  for (const Range z : strips) {
    const bool at_side = has_sides && (z.begin == box.z.begin || z.end == box.z.end);
    for (const Range y : layers(box.y, at_side ? box.y : core, band, highest)) {
      const bool at_end = (y.begin == box.y.begin && !block.on_lower_wall()) ||
                          (y.end == box.y.end && !block.on_upper_wall());
      groups.at(at_side ? 0 : at_end ? 1 : 2).push_back({y, z});
    }
  }
  at_sides_ = std::ssize(groups[0]);
  at_surface_ = at_sides_ + std::ssize(groups[1]);
  for (const auto& group : groups) tiles_.insert(tiles_.end(), group.begin(), group.end());
}

}  // namespace millrace
