#include "case/friction.hpp"

#include <algorithm>
#include <cmath>

#include "base/portable_math.hpp"

namespace millrace::inline cases {
namespace {

// Keeps the logarithm finite without viscosity.
constexpr double kHighestReTau = 1e6;

double bulk_over_friction(double re_tau) {
  const double logarithmic = 2.54 * portable::log(std::clamp(re_tau, 1.0, kHighestReTau)) + 2.41;
  return std::min(re_tau / 3, logarithmic);
}

}  // namespace

double bulk_velocity_for(double friction_velocity, double viscosity) {
  const double re_tau = viscosity > 0 ? friction_velocity / viscosity : kHighestReTau;
  return friction_velocity * bulk_over_friction(re_tau);
}

double friction_velocity_for(double bulk_velocity, double viscosity) {
  if (bulk_velocity == 0) return 0;
  // The geometric mean makes the iteration contract in the laminar range too.
  double friction = bulk_velocity;
  for (int iteration = 0; iteration < 60; ++iteration)
    friction *= std::sqrt(bulk_velocity / bulk_velocity_for(friction, viscosity));
  return friction;
}

}  // namespace millrace::inline cases
