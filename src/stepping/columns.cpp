#include "stepping/columns.hpp"

#include "case/scales.hpp"
#include "case/terms/traits.hpp"
#include "case/walls/wall_facts.hpp"

namespace millrace::inline stepping {

void add_columns(const Case& settings, const Measures& measures, Row& row) {
  const std::array<std::string, 2> sides{"bottom", "top"};
  if (has_moving_walls(settings) || !has_plain_walls(settings))
    row["wall_power"] = measures.work.of_walls;
  if (terms::traits_of(settings).pulls_wall)
    row[relief_of(settings).exists() ? "surface_stress" : "canopy_stress"] =
        measures.work.pulls[0].u + measures.work.pulls[1].u;
  for (std::size_t side = 0; side < sides.size(); ++side) {
    if (!has_skewed_stress(settings) || (side == 1 && settings.walls.open)) break;
    row[sides[side] + "_stress_x"] = measures.stresses[side].u;
    row[sides[side] + "_stress_z"] = measures.stresses[side].w;
  }
  for (std::size_t n = 0; n < settings.scalars.size(); ++n) {
    const std::string& name = settings.scalars[n].name;
    row[name + "_mean"] = measures.scalars[n].mean;
    for (std::size_t side = 0; side < sides.size(); ++side)
      row[name + "_" + sides[side] + "_flux"] = measures.scalars[n].fluxes[side];
  }
}

}  // namespace millrace::inline stepping
