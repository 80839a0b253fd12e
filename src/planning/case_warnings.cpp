// What a case may do that its author did not mean.
#include <fmt/format.h>

#include "case/idle_keys.hpp"
#include "case/relief.hpp"
#include "case/terms/forces.hpp"
#include "planning/planner.hpp"

namespace millrace::inline planning {
namespace {

// Nothing tells a tile from a corner of the box, or from a coarser grid's map without coordinates.
void warn_of_tile(const std::string& name, const CellMap& map, const Grid& grid,
                  std::vector<std::string>& warnings) {
  const auto copies = [](Range tile, Index cells) {
    return tile.size() > 1 ? cells / tile.size() : 1;
  };
  const Index in_x = copies(map.shape().x, grid.nx), in_z = copies(map.shape().z, grid.nz);
  if (in_x * in_z > 1)
    warnings.push_back(fmt::format(
        "the map {} is a tile, and is laid {} by {} times, in x and z; to have it once, give a "
        "value for each cell",
        name, in_x, in_z));
}

}  // namespace

std::vector<std::string> case_warnings(const Case& settings) {
  std::vector<std::string> warnings = resolution_warnings(settings);
  if (const auto& map = relief_of(settings).map)
    warn_of_tile("height of [surface]", *map, settings.grid, warnings);
  for (Index number = 0; const terms::MappedForce& force : terms::Forces::of(settings)) {
    for (const auto& [name, map] : force.maps)
      warn_of_tile(fmt::format("{} of forces[{}]", name, number), map, settings.grid, warnings);
    ++number;
  }
  std::ranges::move(late_table_warnings(settings), std::back_inserter(warnings));
  return warnings;
}

}  // namespace millrace::inline planning
