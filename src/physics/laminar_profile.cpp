// With Z = u + i w, f twice the rotation about y and V the canopy's velocity, the profile solves
//
//   nu Z'' + i f Z - drag |Z - V| (Z - V) + force = 0.
#include "physics/laminar_profile.hpp"

#include <cmath>
#include <complex>

#include "case/drives.hpp"
#include "case/scales.hpp"
#include "case/terms/canopy.hpp"
#include "case/terms/rotation.hpp"
#include "physics/band.hpp"

namespace millrace::inline physics {
namespace {

using Profile = std::vector<std::complex<double>>;

// Each halves the error of the drag's coefficients, or better.
constexpr int kIterations = 100;

// In the computing frame, for a given drag |Z - V| in each plane and a given force along x.
Profile solve_linear(const Case& settings, const std::vector<double>& damping, double force) {
  const Grid& grid = settings.grid;
  const double nu = settings.flow.viscosity;
  const Horizontal canopy = terms::Canopy(settings).velocity(0);
  const double across = terms::Rotation::uniform_part(settings, 0)[kW];
  const Walls walls = walls_of(settings);
  Profile z(grid.ny());
  Profile back(grid.ny());
  for (Index j = 0; j < grid.ny(); ++j) {
    const Links link = links_in_y(grid, kU, j);
    std::complex<double> own(nu * (link.below + link.above) + damping[j],
                             -2 * settings.flow.rotation[kV]);
    z[j] = {force + damping[j] * canopy.u, across + damping[j] * canopy.w};
    for (const Wall& wall : walls) {
      if (wall.inside != j) continue;
      const double to_wall = nu * (wall.beyond < j ? link.below : link.above);
      own -= to_wall * wall.ghosts[kU].mirror;
      z[j] += to_wall * std::complex(wall.ghosts[kU].offset, wall.ghosts[kW].offset);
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

Profile solve_driven(const Case& settings, const std::vector<double>& damping) {
  const FlowSettings& flow = settings.flow;
  if (!flow.bulk_velocity) return solve_linear(settings, damping, *flow.pressure_gradient);
  const auto bulk_at = [&](double force) {
    const Profile z = solve_linear(settings, damping, force);
    double sum = 0;
    for (Index j = 0; j < settings.grid.ny(); ++j) sum += z[j].real() * settings.grid.dy(j);
    return sum / height_of(settings.grid) + flow.frame_velocity;
  };
  const double unforced = bulk_at(0);
  return solve_linear(settings, damping,
                      (bulk_velocity_at(settings, 0) - unforced) / (bulk_at(1) - unforced));
}

}  // namespace

std::vector<InPlane> laminar_profile(const Case& settings) {
  const terms::Canopy canopy(settings);
  std::vector<double> damping(settings.grid.ny());
  Profile z = solve_driven(settings, damping);
  for (int iteration = 0; iteration < kIterations && settings.canopy.drag != 0; ++iteration) {
    for (Index j = 0; j < settings.grid.ny(); ++j) {
      const double u = z[j].real() - canopy.velocity(0).u;
      const double w = z[j].imag() - canopy.velocity(0).w;
      damping[j] = (damping[j] + canopy.drag(kU, j) * std::sqrt(u * u + w * w)) / 2;
    }
    z = solve_driven(settings, damping);
  }
  std::vector<InPlane> profile;
  for (const auto& value : z)
    profile.push_back({value.real() + settings.flow.frame_velocity, value.imag()});
  return profile;
}

}  // namespace millrace::inline physics
