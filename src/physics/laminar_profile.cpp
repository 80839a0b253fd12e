// With Z = u + i w, f twice the rotation about y, V the canopy's velocity, and a and b the maps'
// drags, the profile solves
//
//   nu Z'' + i f Z - drag |Z - V| (Z - V) - (a + b |Z|) Z + force = 0.
#include "physics/laminar_profile.hpp"

#include <cmath>
#include <complex>

#include "case/drives.hpp"
#include "case/relief.hpp"
#include "case/scales.hpp"
#include "case/terms/canopy.hpp"
#include "case/terms/forces.hpp"
#include "case/terms/rotation.hpp"
#include "physics/band.hpp"

namespace millrace::inline physics {
namespace {

using Profile = std::vector<std::complex<double>>;

// Each halves the error of the drag's coefficients, or better.
constexpr int kIterations = 100;

// In one plane.
struct Damping {
  double of_canopy = 0;  // drag |Z - V|
  double of_maps = 0;    // a + b |Z|
};

struct LevelMap {
  const CellMap* map;
  bool is_linear;
  double factor;
  bool operator==(const LevelMap&) const = default;
};

// The profile knows no ground.
std::vector<LevelMap> level_maps(const Case& settings) {
  using terms::Forces;
  std::vector<LevelMap> found;
  for (const terms::Cover& cover : terms::wall_survey_of(settings).covers) {
    const terms::MappedForce& force = Forces::of(settings).at(cover.force);
    const CellMap& map = force.maps.at(std::string(
        kMapsOfForces.at(cover.is_linear ? Forces::kLinearDrag : Forces::kQuadraticDrag)));
    const LevelMap level{&map, cover.is_linear, force.factor.at(0)};
    if (map.period().size() == map.period().y.size() && level.factor != 0 &&
        !relief_of(settings).exists() && std::ranges::count(found, level) == 0)
      found.push_back(level);
  }
  return found;
}

// In the computing frame, for a given force along x. w's ghosts have the mirrors of u's, and gain
// `added`.
Profile solve_with_mirrors_of_u(const Case& settings, const std::vector<Damping>& damping,
                                double force, std::array<double, 2> added) {
  const Grid& grid = settings.grid;
  const double nu = settings.flow.viscosity;
  const Horizontal canopy = terms::Canopy(settings).velocity(0);
  const double across = terms::Rotation::uniform_part(settings, 0)[kW];
  const Walls walls = walls_of(settings);
  Profile z(grid.ny());
  Profile back(grid.ny());
  for (Index j = 0; j < grid.ny(); ++j) {
    const Links link = links_in_y(grid, kU, j);
    const auto [of_canopy, of_maps] = damping[j];
    std::complex<double> own(nu * (link.below + link.above) + of_canopy + of_maps,
                             -2 * settings.flow.rotation[kV]);
    z[j] = {force + of_canopy * canopy.u - of_maps * settings.flow.frame_velocity,
            across + of_canopy * canopy.w};
    for (const Wall& wall : walls) {
      if (wall.inside != j) continue;
      const double to_wall = nu * (wall.beyond < j ? link.below : link.above);
      own -= to_wall * wall.ghosts[kU].mirror;
      z[j] += to_wall *
              std::complex(wall.ghosts[kU].offset, wall.ghosts[kW].offset + added[wall.side()]);
    }
    if (j > 0) {
      own -= nu * link.below * back[j - 1];
      z[j] += nu * link.below * z[j - 1];
    }
    z[j] /= own;
    back[j] = nu * link.above / own;
  }
  for (Index j = grid.ny() - 2; j >= 0; --j) z[j] += back[j] * z[j + 1];
  return z;
}

// If w slips by another length, its ghosts gain a multiple of the cells inside.
Profile solve_linear(const Case& settings, const std::vector<Damping>& damping, double force) {
  const Walls walls = walls_of(settings);
  const auto wanted_after = [&](std::array<double, 2> added) {
    const Profile z = solve_with_mirrors_of_u(settings, damping, force, added);
    for (const Wall& wall : walls)
      added[wall.side()] =
          (wall.ghosts[kW].mirror - wall.ghosts[kU].mirror) * z[wall.inside].imag();
    return added;
  };
  std::array<double, 2> added{};
  if (walls[0].grip[0] != walls[0].grip[1]) {
    const auto plain = wanted_after({}), lower = wanted_after({1, 0}), upper = wanted_after({0, 1});
    const double a = 1 + plain[0] - lower[0], b = plain[0] - upper[0];
    const double c = plain[1] - lower[1], d = 1 + plain[1] - upper[1];
    added = {(d * plain[0] - b * plain[1]) / (a * d - b * c),
             (a * plain[1] - c * plain[0]) / (a * d - b * c)};
  }
  return solve_with_mirrors_of_u(settings, damping, force, added);
}

double driving_force(const Case& settings, const std::vector<Damping>& damping) {
  const FlowSettings& flow = settings.flow;
  if (!flow.bulk_velocity) return *flow.pressure_gradient;
  const auto bulk_at = [&](double force) {
    const Profile z = solve_linear(settings, damping, force);
    double sum = 0;
    for (Index j = 0; j < settings.grid.ny(); ++j) sum += z[j].real() * settings.grid.dy(j);
    return sum / height_of(settings.grid) + flow.frame_velocity;
  };
  const double unforced = bulk_at(0);
  return (bulk_velocity_at(settings, 0) - unforced) / (bulk_at(1) - unforced);
}

Profile solve_driven(const Case& settings, const std::vector<Damping>& damping) {
  return solve_linear(settings, damping, driving_force(settings, damping));
}

std::vector<Damping> steady_damping(const Case& settings) {
  const std::vector<LevelMap> maps = level_maps(settings);
  const terms::Canopy canopy(settings);
  std::vector<Damping> damping(settings.grid.ny());
  for (int iteration = 0; iteration < kIterations && has_level_drag(settings); ++iteration) {
    const Profile z = solve_driven(settings, damping);
    for (Index j = 0; j < settings.grid.ny(); ++j) {
      const double u = z[j].real() - canopy.velocity(0).u;
      const double w = z[j].imag() - canopy.velocity(0).w;
      auto& [of_canopy, of_maps] = damping[j];
      of_canopy = (of_canopy + canopy.drag(kU, j) * std::sqrt(u * u + w * w)) / 2;
      const double speed = norm(InPlane{z[j].real() + settings.flow.frame_velocity, z[j].imag()});
      for (const auto& [map, is_linear, factor] : maps)
        of_maps += factor * map->at(j, 0, 0) * (is_linear ? 1 : speed);
      of_maps /= 2;
    }
  }
  return damping;
}

}  // namespace

bool has_level_drag(const Case& settings) {
  return terms::Canopy::acts(settings) || !level_maps(settings).empty();
}

std::vector<InPlane> laminar_profile(const Case& settings) {
  std::vector<InPlane> profile;
  for (const auto& value : solve_driven(settings, steady_damping(settings)))
    profile.push_back({value.real() + settings.flow.frame_velocity, value.imag()});
  return profile;
}

double laminar_force(const Case& settings) {
  return driving_force(settings, steady_damping(settings));
}

}  // namespace millrace::inline physics
