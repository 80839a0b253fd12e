// Which wall takes the reaction of a map's drag, and so counts it in its stress.
// docs/research/wall-stress.md states the rule, and journal/wall-drags.md has its reasons.
#pragma once

#include <vector>

#include "case/cell_map.hpp"
#include "case/key.hpp"

namespace millrace::inline cases::terms {

// What takes a force's reaction. The walls have the numbers of their sides.
enum Holder { kLowerWall, kUpperWall, kNoWall };
inline constexpr std::array kHolders{kLowerWall, kUpperWall, kNoWall};

// For each of the values of a drag's map.
std::vector<Holder> holders_of(const CellMap& drag, const Case& settings);

// The part of one map's drag that a wall holds. It is without the map's factor.
struct Cover {
  Index force = 0;  // among the case's [[forces]]
  bool is_linear = false;
  Index side = 0;
  double share = 0;   // of the map's mean
  double amount = 0;  // the coefficient's mean over each plane, summed over the height
  double height = 0;  // of the uniform canopy that has the same centre of drag
  bool operator==(const Cover&) const = default;
};

MILLRACE_HAS_JSON(Cover);

// What the maps and the ground mean for the walls. It is stored with the case, so a job that was
// begun without it keeps the meaning of its rows and its sums.
struct WallSurvey {
  std::vector<Cover> covers;
  bool is_pushed_aside = false;  // a map may turn the walls' stresses, or set them at odds
  double level = 0;              // above the lower wall, from which the default spectra count

  bool covers_side(Index side) const { return std::ranges::count(covers, side, &Cover::side) > 0; }
  bool operator==(const WallSurvey&) const = default;
};

inline const WallSurvey& wall_survey_of(const Case& settings) {
  return settings.own.of<WallSurvey>();
}
// Once the grid, the walls, the maps and the ground are known.
void survey_walls(Case& settings);
// It has no keys, and calls that.
KeyTable wall_survey_table();

// Whether a map pushes some planes along the walls harder than others, so that the mean flow has
// shear even if the push has no mean.
bool maps_shear_planes(const Case& settings);

}  // namespace millrace::inline cases::terms
