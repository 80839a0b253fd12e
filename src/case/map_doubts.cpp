#include "case/map_doubts.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "case/key_rows.hpp"

namespace millrace::inline cases {
namespace {

// Case::own holds them.
struct MapDoubts {
  std::vector<std::string> sentences;
  bool operator==(const MapDoubts&) const = default;
};

void note(Case& settings, std::string sentence) {
  settings.own.edit<MapDoubts>().sentences.push_back(std::move(sentence));
}

// A map of heights as lines along x, or along z.
struct HeightLines {
  const CellMap& map;
  char axis;

  Range lines() const { return axis == 'x' ? map.window().z : map.window().x; }
  // Beyond these and those, the height is 0.
  Range cells() const { return axis == 'x' ? map.window().x : map.window().z; }
  Index period() const { return (axis == 'x' ? map.period().x : map.period().z).size(); }
  double at(Index line, Index cell) const {
    return axis == 'x' ? map.at(0, line, cell) : map.at(0, cell, line);
  }
  // The step to that cell from the one before. That to cell 0 crosses the map's edge.
  double rise(Index line, Index cell) const { return at(line, cell) - at(line, cell - 1); }
  double step(Index line, Index cell) const { return std::abs(rise(line, cell)); }
  // Whether that step is far steeper than the next `beside` on either side.
  bool is_upright(Index line, Index cell, Index beside) const {
    constexpr double kFarSteeper = 2;
    for (Index n = 1; n <= beside; ++n)
      if (kFarSteeper * std::max(step(line, cell - n), step(line, cell + n)) >= step(line, cell))
        return false;
    return true;
  }
};

// Whether the step across the edge is upright, and is not the side of a block or of a tooth. The
// other sides of a line's blocks make up for that step, and those of its teeth all repeat it.
bool breaks_off(const HeightLines& heights, Index line) {
  constexpr Index kCellsBeside = 3;
  constexpr double kAlike = 0.1;
  if (!heights.is_upright(line, 0, std::min(kCellsBeside, heights.period() - 1))) return false;
  const double across = heights.rise(line, 0), slight = kAlike * std::abs(across);
  double left_over = across, tallest = 0;
  bool all_repeat = true;
  for (Index cell = std::max<Index>(heights.cells().begin, 1);
       cell < std::min(heights.cells().end + 1, heights.period()); ++cell) {
    const double rise = heights.rise(line, cell);
    if (std::abs(rise) <= slight || !heights.is_upright(line, cell, 1)) continue;
    left_over += rise;
    tallest = std::max(tallest, std::abs(rise));
    all_repeat = all_repeat && std::abs(rise - across) <= slight;
  }
  // The low steps of a terraced slope make up for its cliff too.
  return 2 * tallest < std::abs(across) || (std::abs(left_over) > slight && !all_repeat);
}

// The highest step of a cliff along the edge, or 0. Roughness breaks off on a few lines by chance,
// and the tail of a hill by very little.
double cliff_at_edge(const HeightLines& heights) {
  constexpr double kSlight = 0.03;  // of the map's range
  double all = 0, broken = 0, highest = 0;
  for (Index line = heights.lines().begin; line < heights.lines().end; ++line) {
    const double across = heights.step(line, 0);
    if (across <= kSlight * (heights.map.greatest() - heights.map.least())) continue;
    all += across;
    if (!breaks_off(heights, line)) continue;
    broken += across;
    highest = std::max(highest, across);
  }
  return 3 * broken > all ? highest : 0;
}

// Smooth ground lets the flow over a crest of one cell half way down to its higher neighbour. That
// is right for the tip of a ridge or of a thicker body, but not for a post or a fence.
bool may_be_post(const HeightLines& heights, Index line, Index cell, const Grid& grid) {
  const auto at = [&](Index lines, Index cells) { return heights.at(line + lines, cell + cells); };
  const double drop = at(0, 0) - std::max(at(0, -1), at(0, 1)), waist = at(0, 0) - drop / 2;
  const Index above = std::ranges::upper_bound(grid.y_faces, grid.y_faces.front() + at(0, 0)) -
                      grid.y_faces.begin();
  if (drop <= grid.dy(std::min(above, grid.ny()) - 1)) return false;

  const auto slopes_away = [&](Index side) {
    const auto fall = [&](Index n) { return at(0, side * (n - 1)) - at(0, side * n); };
    return fall(1) <= 2 * fall(2) && fall(2) <= 3 * fall(3);
  };
  const auto juts_from_body = [&](Index side) {
    return at(side, 0) >= waist && std::max(at(side, -1), at(side, 1)) >= waist &&
           std::max({at(-side, -1), at(-side, 0), at(-side, 1)}) < waist;
  };
  // The gentler side sets how far down the flow passes.
  return !slopes_away(at(0, 1) >= at(0, -1) ? 1 : -1) && !juts_from_body(-1) && !juts_from_body(1);
}

}  // namespace

void note_doubt_of_tile(const Section& section, std::string_view table, const NamedMaps& maps,
                        Case& settings) {
  if (const auto tile = section.find("tile"); tile && tile->boolean()) return;
  const Grid& grid = settings.grid;
  for (const auto& [name, map] : maps) {
    const Index nz = map.shape().z.size(), nx = map.shape().x.size();
    if ((nz > 1 && nz < grid.nz) || (nx > 1 && nx < grid.nx))
      return note(settings,
                  fmt::format("{0}.path names a file whose {1} has the shape {2} by {3}, in z and "
                              "then x, but the grid has {4} by {5} cells. If it is a tile that "
                              "repeats, set {0}.tile = true. If it is a part of the box, or was "
                              "made for a coarser grid, give a value for each cell",
                              table, name, nz, nx, grid.nz, grid.nx));
  }
}

void note_doubt_of_edges(const CellMap& heights, Case& settings) {
  const double in_x = cliff_at_edge({heights, 'x'}), in_z = cliff_at_edge({heights, 'z'});
  if (in_x == 0 && in_z == 0) return;
  note(settings,
       fmt::format("surface.path names a file whose edges do not meet along {}. The box is "
                   "periodic, so the ground would have a cliff of up to {:.3g} there. Set "
                   "surface.taper to the distance from each edge over which to blend them, or to 0 "
                   "if the cliff is meant",
                   in_z == 0   ? "x"
                   : in_x == 0 ? "z"
                               : "x and z",
                   std::max(in_x, in_z)));
}

void note_doubt_of_crests(const CellMap& heights, Case& settings) {
  for (const HeightLines along : {HeightLines{heights, 'x'}, HeightLines{heights, 'z'}})
    for (Index line = along.lines().begin; line < along.lines().end; ++line)
      for (Index cell = along.cells().begin; cell < along.cells().end; ++cell)
        if (may_be_post(along, line, cell, settings.grid))
          return note(
              settings,
              fmt::format("surface.path names a file with a crest that is one cell thick along {}, "
                          "at height[{}, {}]. Set surface.heights = \"blocks\" if each height "
                          "holds over its whole cell, as for posts and fences; or \"smooth\" if "
                          "they are samples of rough ground, whose tips the flow may then pass",
                          along.axis, along.axis == 'x' ? line : cell,
                          along.axis == 'x' ? cell : line));
}

Setting doubts_of_maps() {
  using Settings = MapDoubts;
  return since(kVersionOfDeclaredInputs, OWN_SETTING(map_doubts, sentences));
}

void require_no_doubt_of_maps(const Case& settings) {
  const std::vector<std::string>& sentences = settings.own.of<MapDoubts>().sentences;
  if (!sentences.empty()) fail<BadInput>("{}", fmt::join(sentences, ". Also, "));
}

}  // namespace millrace::inline cases
