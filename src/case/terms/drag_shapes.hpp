// The shapes in a map of drag, as case/terms/wall_drags.hpp needs them.
#pragma once

#include <functional>
#include <vector>

#include "case/cell_map.hpp"
#include "grid/grid.hpp"
#include "grid/shift.hpp"

namespace millrace::inline cases::terms {

// The numbers of the cells that a map holds, in the order of its values.
class MapCells {
 public:
  struct Cell {
    Index j, k, i;
  };

  MapCells(const Box& period, const Box& window) : period_(period), window_(window) {}
  explicit MapCells(const CellMap& map) : MapCells(map.period(), map.window()) {}

  const Box& period() const { return period_; }
  const Box& window() const { return window_; }
  Cell at(Index place) const;
  // Of any repeat of a cell. It is -1 outside the window.
  Index place_of(Cell cell) const;

  void for_each_neighbour(Index place, const auto& visit) const {
    const auto [j, k, i] = at(place);
    for (const Shift step : {along(kU), along(kV), along(kW), -along(kU), -along(kV), -along(kW)})
      if (const Index to = place_of({j + step.y, k + step.z, i + step.x}); to >= 0) visit(to);
  }

 private:
  Box period_, window_;
};

// The map's values, with 0 in each rotor: a disc that faces the wind and whose core is clear of the
// ground. Its fringe goes with it, even where that reaches the ground or the trees.
std::vector<float> without_rotors(const CellMap& map, const Grid& grid,
                                  const std::function<bool(MapCells::Cell)>& is_on_ground);

}  // namespace millrace::inline cases::terms
