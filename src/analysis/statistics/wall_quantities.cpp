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
  for (Index j = 0; j < settings.grid.ny(); ++j) {
    const HeldForces held = averages.held_forces(j);
    const double dy = settings.grid.dy(j);
    for (const terms::Holder wall : {terms::kLowerWall, terms::kUpperWall})
      stresses.at(wall) = less(stresses.at(wall), {dy * held.at(wall).x, dy * held.at(wall).z});
  }
  return stresses;
}

bool flows_past_walls(const Averages& averages, const Case& settings) {
  constexpr double kAtRest = 1e-6;     // of the speed that the case may reach
  constexpr double kLeastOfRms = 0.1;  // of the velocity along that flow, over all places and times
  const InPlane walls = mean_wall_velocity(settings);
  const auto rows = records_in<MomentSample>(averages(Statistic::moments));
  const auto volume_mean = [&](const auto& of_plane) {
    double sum = 0;
    for (Index j = 0; j < std::ssize(rows); ++j)
      sum += settings.grid.dy(j) * of_plane(rows[j], less(averages.steady_velocity(j), walls));
    return sum / height_of(settings.grid);
  };
  const InPlane flow{volume_mean([](const auto& /*at*/, InPlane past) { return past[0]; }),
                     volume_mean([](const auto& /*at*/, InPlane past) { return past[1]; })};
  const double speed = norm(flow);
  if (!(speed > kAtRest * std::max(usual_speed(settings), settings.flow.viscosity))) return false;
  const InPlane way{flow[0] / speed, flow[1] / speed};
  const double square = volume_mean([&](const MomentSample& at, InPlane past) {
    return dot(way, past) * dot(way, past) + way[0] * way[0] * central(at.u).second +
           way[1] * way[1] * central(at.w).second;
  });
  return speed > kLeastOfRms * std::sqrt(square);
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
    stress.at(side++)[1] +=
        wall.per_slip[1] * (averages.swing[wall.cell] - averages.swing_on_walls);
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
  // The mean power of walls that change, or blow, is no product of means.
  if (!has_moving_walls(settings) || averages.walls_change || blows(settings, kLowerWall)) return;
  // A canopy slides with its wall, and a map does not. The sums do not tell the two apart.
  const bool has_maps =
      !terms::wall_survey_of(settings).covers.empty() || averages.regime.old_drags.has_any();
  if (has_maps && settings.canopy.drag != 0) return;
  for (std::size_t side = 0; has_maps && side < walls.size(); ++side) {
    const MomentSample& at =
        records_in<MomentSample>(averages(Statistic::moments))[walls[side].cell];
    stress.at(side) = walls[side].stress(at.u.first, at.w.first - averages.swing_on_walls);
  }
  const auto waves = records_in<WallWaveSums<>>(averages(Statistic::wall_wave));
  add("power", {3, 0}, [&](auto side) {
    const FrictionWall& wall = walls[side];
    const double of_wave = waves.empty() ? 0 : waves[side].square - waves[side].product;
    return wall.per_slip[1] * of_wave - wall.u * stress[side][0] - wall.w * stress[side][1];
  });
}

}  // namespace millrace::inline analysis
