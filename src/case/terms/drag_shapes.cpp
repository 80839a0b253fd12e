#include "case/terms/drag_shapes.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <set>

namespace millrace::inline cases::terms {
namespace {

// Of a disc, over the less of its height and its width. A ball's mean thickness is 2/3 of them.
constexpr double kMostThickness = 0.45;
constexpr double kMostOval = 2;   // the ratio of those two
constexpr Index kLeastRows = 3;   // fewer show no shape
constexpr double kClearOf = 0.7;  // diameters along x, past the fringe even of a yawed disc

// Adds to `body` the cells that are joined to it by steps which `takes` accepts.
void spread(const MapCells& cells, std::vector<Index>& body, const auto& takes) {
  for (std::size_t n = 0; n < body.size(); ++n)
    cells.for_each_neighbour(body[n], [&, from = body[n]](Index to) {
      if (takes(from, to)) body.push_back(to);
    });
}

std::optional<double> diameter_if_disc(const MapCells& cells, const std::vector<Index>& core,
                                       const Grid& grid) {
  std::set<Index> planes, rows;
  std::set<std::pair<Index, Index>> face;
  for (const Index place : core) {
    const auto [j, k, i] = cells.at(place);
    planes.insert(j);
    rows.insert(k);
    face.emplace(j, k);
  }
  const double height = grid.y_faces[*planes.rbegin() + 1] - grid.y_faces[*planes.begin()];
  const double width = static_cast<double>(rows.size()) * grid.dz();
  const double thickness =
      static_cast<double>(core.size()) / static_cast<double>(face.size()) * grid.dx();
  const auto [least, most] = std::minmax(height, width);
  if (std::ssize(rows) < kLeastRows || std::ssize(rows) == cells.period().z.size() ||
      most > kMostOval * least || thickness > kMostThickness * least)
    return std::nullopt;
  return most;
}

}  // namespace

MapCells::Cell MapCells::at(Index place) const {
  const Index line = place / window_.x.size();
  return {window_.y.begin + line / window_.z.size(), window_.z.begin + line % window_.z.size(),
          window_.x.begin + place % window_.x.size()};
}

Index MapCells::place_of(Cell cell) const {
  const Index j = period_.y.size() == 1 ? 0 : cell.j;
  const Index k = wrap(cell.k, period_.z.size()), i = wrap(cell.i, period_.x.size());
  if (!window_.y.contains(j) || !window_.z.contains(k) || !window_.x.contains(i)) return -1;
  return ((j - window_.y.begin) * window_.z.size() + k - window_.z.begin) * window_.x.size() + i -
         window_.x.begin;
}

// A *core* is the cells around a peak that have at least half of its drag.
std::vector<float> without_rotors(const CellMap& map, const Grid& grid,
                                  const std::function<bool(MapCells::Cell)>& is_on_ground) {
  const std::span<const float> drags = map.values();
  std::vector<float> rest(drags.begin(), drags.end());
  if (map.period().y.size() == 1 || map.period().x.size() == 1) return rest;
  const MapCells cells(map);
  std::vector<Index> peaks(drags.size()), peak_of(drags.size(), -1);
  std::iota(peaks.begin(), peaks.end(), 0);
  std::ranges::stable_sort(peaks, std::greater(), [&](Index n) { return drags[n]; });
  for (const Index peak : peaks) {
    if (peak_of[peak] >= 0 || rest[peak] == 0) continue;
    bool is_apart = true;  // from every stronger body
    std::vector body{peak_of[peak] = peak};
    spread(cells, body, [&](Index /*from*/, Index to) {
      if (rest[to] < drags[peak] / 2) return false;
      is_apart &= peak_of[to] < 0 || peak_of[to] == peak;
      if (peak_of[to] >= 0) return false;
      peak_of[to] = peak;
      return true;
    });
    if (!is_apart || std::ranges::any_of(body, [&](Index n) { return is_on_ground(cells.at(n)); }))
      continue;
    const std::optional<double> diameter = diameter_if_disc(cells, body, grid);
    if (!diameter) continue;

    // The fringe falls away from the core, and has most of the drag in its cells.
    const Index middle = cells.at(peak).i;
    const Index away = std::min(static_cast<Index>(std::ceil(kClearOf * *diameter / grid.dx())),
                                map.period().x.size() / 2);
    for (const Index place : body) rest[place] = 0;
    spread(cells, body, [&](Index from, Index to) {
      const auto [j, k, i] = cells.at(to);
      const float around = std::max(map.at(j, k, middle - away), map.at(j, k, middle + away));
      if (rest[to] <= 2 * around || drags[to] > drags[from]) return false;
      rest[to] = 0;
      return true;
    });
  }
  return rest;
}

}  // namespace millrace::inline cases::terms
