#include "analysis/statistics/walls.hpp"

#include <cmath>

#include "physics/walls.hpp"

namespace millrace::inline analysis {

std::vector<FrictionWall> friction_walls(const Case& settings) {
  std::vector<FrictionWall> walls;
  for (const Wall& wall : walls_of(settings)) {
    const Ghost &u = wall.ghosts[kU], &w = wall.ghosts[kW];
    if (u.mirror > 0) continue;
    walls.push_back({std::max(wall.inside, wall.beyond), wall.inside,
                     u.offset / 2 + settings.flow.frame_velocity, w.offset / 2,
                     2 * settings.flow.viscosity / settings.grid.dy(wall.inside)});
  }
  return walls;
}

double mirror_sign_above(const Case& settings) {
  return walls_of(settings).back().ghosts[kU].mirror;
}

bool has_mirror_symmetry(const Case& settings) {
  const std::vector<FrictionWall> walls = friction_walls(settings);
  const std::vector<double>& faces = settings.grid.y_faces;
  return walls.size() == 2 && walls[0].u == walls[1].u && walls[0].w == walls[1].w &&
         std::equal(faces.begin(), faces.end(), faces.rbegin(),
                    [](double lower, double upper) { return std::abs(lower + upper) < 1e-9; });
}

bool has_straight_total_stress(const Case& /*settings*/) { return true; }

std::vector<double> viscous_stress_on_faces(std::span<const double> u_mean, const Case& settings) {
  const Grid& grid = settings.grid;
  std::vector<double> stress(grid.ny() + 1);
  for (Index j = 1; j < grid.ny(); ++j)
    stress[j] = settings.flow.viscosity * (u_mean[j] - u_mean[j - 1]) / grid.gap(j);
  for (const FrictionWall& wall : friction_walls(settings))
    stress[wall.face] = (wall.face == 0 ? 1 : -1) * wall.stress(u_mean[wall.cell]);
  return stress;
}

}  // namespace millrace::inline analysis
