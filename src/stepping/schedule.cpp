#include "stepping/schedule.hpp"

namespace millrace::inline stepping {
namespace {

constexpr Index kLongestSegment = 1280;  // shorter runs of memory are slower
// A wave has about forty strips in use. Alone it may spill into the cache that cores share.
constexpr Index kCellsInStrip = 4096;
constexpr Index kCellsInLoneStrip = 9216;
// A system of the band stays in cache from one level of a wave to the next if it is no larger.
constexpr Index kCellsInSystem = 80000;
constexpr Index kNarrowestSystem = 8;
constexpr Index kPatchesPerThread = 2;
constexpr Index kThinnestCore = 12;
constexpr Index kNarrowest = 4;
constexpr Index kLowest = 8;

Range shrunk(Range range, Index margin) { return {range.begin + margin, range.end - margin}; }

Wave only(int level, Tile tile) {
  Wave wave;
  wave.at(level) = tile;
  return wave;
}

// The band's systems, and the runs of planes between them.
std::vector<Range> layers(Range y, const Band* band) {
  if (band == nullptr) return {y};
  std::vector<Range> found;
  for (Index begin = y.begin, end = begin + 1; begin < y.end; begin = end++) {
    if (band->contains(begin)) end = band->system_around(begin, y).end;
    while (end < y.end && !band->contains(begin) && !band->contains(end)) ++end;
    found.push_back({begin, end});
  }
  return found;
}

// The longest run of explicit planes. With `to_walls`, also what lies between it and a wall.
Tile find_core(const Block& block, const Band* band, bool to_walls) {
  const Box& box = block.box;
  Range core;
  for (const Range layer : layers(box.y, band))
    if ((band == nullptr || !band->contains(layer.begin)) && layer.size() > core.size())
      core = layer;
  const bool down = to_walls && block.on_lower_wall();
  const bool up = to_walls && block.on_upper_wall();
  if (box.z.size() < kThinnestCore || (core.size() < kThinnestCore && !(down && up))) return {};
  return {{down ? box.y.begin : core.begin, up ? box.y.end : core.end}, box.z};
}

Index tallest_system(Range y, const Band* band) {
  Index tallest = 1;
  for (const Range layer : layers(y, band))
    if (band != nullptr && band->contains(layer.begin)) tallest = std::max(tallest, layer.size());
  return tallest;
}

// Into about `count` patches, as square as may be.
std::array<std::vector<Range>, 2> cut_core(Tile core, Index count) {
  Index rows = 1;
  Index columns = 1;
  while (rows * columns < count) {
    const Index height = core.y.size() / rows;
    const Index width = core.z.size() / columns;
    if (std::max(height, width) < 2 * kThinnestCore) break;
    (height > width ? rows : columns) *= 2;
  }
  return {split(core.y, ceil_div(core.y.size(), rows)),
          split(core.z, ceil_div(core.z.size(), columns))};
}

}  // namespace

Schedule::Schedule(const Block& block, const Band* band, int levels)
    : block_(block),
      to_walls_(block.team.threads.size() == 1),
      core_(find_core(block, band, to_walls_)),
      levels_(levels) {
  const Box& box = block.box;
  const Index threads = block.team.threads.size();
  const Index tasks = threads == 1 ? 1 : kPatchesPerThread * threads;
  const Index length = Segments(box.x.size()).of(0, 0).front().cells.size();
  const Index lines = (threads == 1 ? kCellsInLoneStrip : kCellsInStrip) / length;
  const Index band_lines =
      std::max(kCellsInSystem / (length * tallest_system(core_.y, band)), kNarrowestSystem);
  widest_ = std::max(std::min({lines, band_lines, box.z.size()}), kNarrowest);
  highest_ = std::max(ceil_div(box.y.size(), tasks), kLowest);
  for (int level = 0; level < levels; ++level) add_rim(level, band);
  if (core_.empty()) return;

  const auto [rows, columns] = cut_core(core_, tasks);
  for (const Range y : rows)
    for (const Range z : columns) add_waves({y, z});
  for (int level = 1; level < levels; ++level) add_seams(level, rows, columns);
}

// With neighbours, the first level's rim is thick enough for the second's to follow without the
// waves.
Tile Schedule::inside_rim(int level) const {
  const bool alone = block_.team.layout.ranks() == 1;
  const Index margin = level > 0 || alone ? level : 2;
  return inside(core_, margin);
}

Tile Schedule::inside(Tile tile, Index margin) const {
  Tile inner{shrunk(tile.y, margin), shrunk(tile.z, margin)};
  if (to_walls_ && tile.y.begin == 0) inner.y.begin = 0;
  if (to_walls_ && tile.y.end == block_.grid.ny()) inner.y.end = tile.y.end;
  return inner;
}

void Schedule::add_rim(int level, const Band* band) {
  const Box& box = block_.box;
  const Index threads = block_.team.threads.size();
  const bool has_sides = block_.team.layout.columns() > 1;
  const Index strips =
      std::max<Index>(threads > 1 ? kPatchesPerThread * threads : 1, has_sides ? 4 : 1);
  const Index width = std::clamp(box.z.size() / strips, kNarrowest, widest_);

  for (const Range layer : layers(box.y, band)) {
    const bool implicit = band != nullptr && band->contains(layer.begin);
    if (core_.y.contains(layer.begin)) continue;
    if (implicit && band->leaves(layer, box.y)) {
      add_joined_system(level, layer, width);
      continue;
    }
    for (const Range z : split(box.z, width))
      for (const Range y : split(layer, implicit ? layer.size() : highest_))
        add_to_rim(level, {y, z});
  }
  if (core_.empty()) return;
  const Tile inner = inside_rim(level);
  for (const Range z : {Range{box.z.begin, inner.z.begin}, Range{inner.z.end, box.z.end}})
    for (const Range y : split(core_.y, highest_)) add_to_rim(level, {y, z});
  for (const Range y : {Range{core_.y.begin, inner.y.begin}, Range{inner.y.end, core_.y.end}})
    for (const Range z : split(inner.z, width)) add_to_rim(level, {y, z});
}

void Schedule::add_to_rim(int level, Tile tile) {
  if (tile.empty()) return;
  const Box& box = block_.box;
  const bool at_side =
      block_.team.layout.columns() > 1 && (tile.z.begin == box.z.begin || tile.z.end == box.z.end);
  const bool at_end = (tile.y.begin == box.y.begin && !block_.on_lower_wall()) ||
                      (tile.y.end == box.y.end && !block_.on_upper_wall());
  Level& passes = levels_[level];
  (at_side ? passes.sides : at_end ? passes.ends : passes.rest).push_back({only(level, tile)});
}

// Its sides can travel only once it is joined. So one half starts while those of the level before
// arrive, and the other hides the travel of the first half's joints.
void Schedule::add_joined_system(int level, Range y, Index width) {
  Level& passes = levels_[level];
  for (const int half : {0, 1}) {
    for (const Range z : split(block_.half(half), width)) {
      const bool at_side = z.begin == block_.box.z.begin || z.end == block_.box.z.end;
      Pass& in_first_half = at_side ? passes.ends : passes.early;
      (half == 0 ? in_first_half : passes.rest).push_back({only(level, {y, z})});
    }
  }
}

void Schedule::add_waves(Tile patch) {
  Task waves;
  for (const Range z : split(patch.z, widest_)) {
    Wave& wave = waves.emplace_back();
    for (int level = 0; level < std::ssize(levels_); ++level) {
      const Tile own = inside(patch, level);
      const Tile inner = inside_rim(level);
      const Range behind{z.begin - level, z.end - level};
      wave[level] = {own.y.intersect(inner.y), own.z.intersect(inner.z).intersect(behind)};
    }
  }
  // Half go to hide the second exchange, if that is a stage's too.
  const bool halved = std::ssize(levels_) > 2 && block_.team.layout.ranks() > 1;
  const auto middle = waves.begin() + (halved ? std::ssize(waves) / 2 : std::ssize(waves));
  levels_[0].waves.emplace_back(waves.begin(), middle);
  if (halved) levels_[1].waves.emplace_back(middle, waves.end());
}

void Schedule::add_seams(int level, std::span<const Range> rows, std::span<const Range> columns) {
  const auto before = [&](Range part) { return Range{part.begin - level, part.begin + level}; };
  Pass& seams = levels_[level].seams;
  for (const Range row : rows.subspan(1))
    for (const Range z : split(inside_rim(level).z, widest_))
      seams.push_back({only(level, {before(row), z})});
  for (const Range row : rows)
    for (const Range column : columns.subspan(1))
      seams.push_back({only(level, {shrunk(row, level), before(column)})});
}

Segments::Segments(Index nx) : turns_(ceil_div(nx, kLongestSegment)) {
  const Range vectors{0, ceil_div(nx, kVectorDoubles)};
  for (int level = 0; level < kMostLevels; ++level) {
    const Index lag = turns() == 1 ? 0 : level * kVectorDoubles;
    Index begin = lag;
    for (Index turn = 0; turn + 1 < turns(); ++turn) {
      const Index end = vectors.part(turn, turns()).end * kVectorDoubles - lag;
      turns_[turn][level].push_back({{std::exchange(begin, end), end}, false});
    }
    turns_.back()[level].push_back({{begin, nx}, lag == 0});
    if (lag > 0) turns_.back()[level].push_back({{0, lag}, true});
  }
}

}  // namespace millrace::inline stepping
