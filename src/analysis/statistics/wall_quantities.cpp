#include "analysis/statistics/wall_quantities.hpp"

#include <cmath>
#include <numbers>

#include "analysis/statistics/walls.hpp"

namespace millrace::inline analysis {

std::array<InPlane, 2> steady_stresses(const Averages& averages, const Case& settings) {
  std::array<InPlane, 2> stresses{};
  for (std::size_t side = 0; const FrictionWall& wall : friction_walls(settings)) {
    const auto [u, w] = averages.steady_velocity(wall.cell);
    stresses.at(side++) = wall.stress(u, w);
  }
  for (Index j = 0; const DragSums<>& drag : records_in<DragSums<>>(averages(Statistic::drag))) {
    stresses[0][0] -= settings.grid.dy(j) * drag.x;
    stresses[0][1] -= settings.grid.dy(j++) * drag.z;
  }
  return stresses;
}

double veer_of(InPlane direction, const Case& settings) {
  const auto [x, z] = settings.flow.geostrophic_wind.value_or(InPlane{1, 0});
  return 180 / std::numbers::pi *
         std::atan2(x * direction[1] - z * direction[0], x * direction[0] + z * direction[1]);
}

Case with_wind_of(const Window& span, Case settings) {
  const auto mean = [&](const Polyline& line) {
    return span.last_time > span.first_time ? line.mean(span.first_time, span.last_time)
                                            : line.at(span.last_time);
  };
  if (const auto& wind = drives_of(settings).wind)
    settings.flow.geostrophic_wind = {mean(wind->front()), mean(wind->back())};
  return settings;
}

void add_wall_quantities(const Averages& averages, const Case& settings,
                         std::vector<Quantity>& quantities) {
  const std::array<InPlane, 2> steady = steady_stresses(averages, settings);
  const std::vector<FrictionWall> walls = friction_walls(settings);
  std::array<InPlane, 2> stress = steady;
  for (std::size_t side = 0; const FrictionWall& wall : walls)
    stress.at(side++)[1] += wall.per_slip * (averages.swing[wall.cell] - averages.swing_on_walls);
  const auto add = [&](const std::string& name, Dimension dimension, const auto& of_side) {
    Quantity quantity{"walls/" + name, dimension, {0, 0}, {Abscissa::boundary_y}};
    for (std::size_t side = 0; side < walls.size(); ++side) quantity.values[side] = of_side(side);
    quantities.push_back(std::move(quantity));
  };
  add("stress_x", {2, 0}, [&](auto side) { return stress[side][0]; });
  add("stress_z", {2, 0}, [&](auto side) { return stress[side][1]; });
  add("re_tau", {}, [&](auto side) {
    return std::sqrt(size_of_stress(steady[side], settings)) / settings.flow.viscosity;
  });
  if (has_skewed_stress(settings)) {
    add("veer", {}, [&](auto side) { return veer_of(steady[side], settings); });
    quantities.back().is_angle = true;
  }
  // The mean power of walls that change is no product of means.
  if (!has_moving_walls(settings) || averages.walls_change) return;
  const auto waves = records_in<WallWaveSums<>>(averages(Statistic::wall_wave));
  add("power", {3, 0}, [&](auto side) {
    const FrictionWall& wall = walls[side];
    const double of_wave = waves.empty() ? 0 : waves[side].square - waves[side].product;
    return wall.per_slip * of_wave - wall.u * stress[side][0] - wall.w * stress[side][1];
  });
}

}  // namespace millrace::inline analysis
