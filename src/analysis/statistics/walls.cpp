#include "analysis/statistics/walls.hpp"

#include <cmath>

#include "case/ground.hpp"
#include "case/terms/traits.hpp"
#include "case/terms/wall_drags.hpp"

namespace millrace::inline analysis {

std::vector<FrictionWall> friction_walls(const Case& settings) {
  std::vector<FrictionWall> walls;
  for (const Wall& wall : walls_of(settings)) {
    if (!wall.has_stress()) continue;
    const double sticking = 2 * settings.flow.viscosity / settings.grid.dy(wall.inside);
    walls.push_back({wall.face(),
                     wall.inside,
                     wall.velocity[0] + settings.flow.frame_velocity,
                     wall.velocity[1],
                     {sticking * wall.grip[0], sticking * wall.grip[1]}});
  }
  return walls;
}

Case with_walls_shifted(Case settings, const WallShifts& shifts) {
  for (const std::size_t side : {0, 1}) {
    InPlane& first = side == 0 ? settings.walls.bottom_velocity : settings.walls.top_velocity;
    std::optional<VelocityInTime>& lines = settings.own.edit<Drives>().walls.at(side);
    for (std::size_t axis = 0; lines && axis < first.size(); ++axis) {
      std::vector<Polyline::Point> points = lines->at(axis).points();
      for (auto& [time, value] : points) value += shifts.at(side).at(axis);
      lines->at(axis) = Polyline::through(std::move(points));
      first.at(axis) = lines->at(axis).at(0);
    }
  }
  return settings;
}

double size_of_stress(InPlane stress, const Case& settings) {
  if (!has_skewed_stress(settings)) return std::abs(stress[0]);
  return std::sqrt(stress[0] * stress[0] + stress[1] * stress[1]);
}

// A flow that has lost its drive coasts, unless convection takes over.
bool is_sheared(const Case& settings, const Case& held) {
  return !is_buoyant(settings) || greatest_friction_velocity(held) != 0 ||
         terms::maps_shear_planes(held) ||
         (greatest_friction_velocity(settings) != 0 && convective_speed(held) == 0);
}

double level_of_ground(const Case& settings) {
  return settings.grid.y_faces.front() + relief_of(settings).mean_height;
}

bool has_unsteady_mean(const Case& settings) { return !terms::traits_of(settings).steady_mean; }

std::vector<double> fluid_below_faces(const Case& settings, int component) {
  const Grid& grid = settings.grid;
  const auto ground = ground_of(settings);
  std::vector<double> below{0};
  double solid = 0;
  for (Index j = 0; j < grid.ny(); ++j) {
    if (ground) solid += grid.dy(j) * (1 - ground->components.at(component).volume_share[j]);
    below.push_back(grid.y_faces[j + 1] - grid.y_faces[0] - solid);
  }
  for (double& share : below) share /= height_of(grid) - solid;
  return below;
}

ShearStresses shear_stresses(std::span<const MeanMomentum> means, const Case& settings,
                             std::size_t axis) {
  const Grid& grid = settings.grid;
  const std::vector<double> zeros(grid.ny() + 1);
  ShearStresses stress{zeros, zeros, zeros, zeros, zeros};
  for (Index j = grid.ny() - 1; j >= 0; --j) {
    const InPlane velocity = means[j].velocity;
    if (j > 0)
      stress.viscous[j] =
          settings.flow.viscosity * less(velocity, means[j - 1].velocity).at(axis) / grid.gap(j);
    stress.canopy[j] = stress.canopy[j + 1] - grid.dy(j) * means[j].drag.at(axis);
    stress.turbines[j] = stress.turbines[j + 1] - grid.dy(j) * means[j].thrust.at(axis);
    stress.coriolis[j] = stress.coriolis[j + 1] + grid.dy(j) * 2 * settings.flow.rotation[kV] *
                                                      (axis == 0 ? velocity[1] : -velocity[0]);
  }
  for (const FrictionWall& wall : friction_walls(settings)) {
    const auto [u, w] = means[wall.cell].velocity;
    stress.viscous[wall.face] = (wall.face == 0 ? 1 : -1) * wall.stress(u, w).at(axis);
  }
  for (Index j = 0; j <= grid.ny(); ++j)
    stress.total[j] = stress.viscous[j] - (j < grid.ny() ? means[j].flux.at(axis) : 0) +
                      stress.canopy[j] + stress.coriolis[j] + stress.turbines[j];
  return stress;
}

}  // namespace millrace::inline analysis
