#include "stepping/step_size.hpp"

#include <cmath>

#include "stepping/scheme.hpp"

namespace millrace {
namespace {

// A steady flow is stable up to sqrt(3), or 1.65 with one solve a step. The default CFL is higher,
// since a turbulent flow's speeds peak only briefly, so a nearly laminar flow needs this limit too.
constexpr double kMeanFlowCfl = 1.5;

// In a small box the peak speed has lulls, which are over before a longer step could start.
constexpr double kFastestGrowth = 1.05;

constexpr double kLongestOfAll = 1;  // for a fluid that nothing moves or slows

double longest_step(const Case& settings, double cfl, double viscous_rate) {
  const FlowSettings& flow = settings.flow;
  const double dx = settings.grid.dx();
  // A developed flow holds every speed from the wall's to a little over the bulk's.
  const double speed = std::max(std::abs(flow.frame_velocity),
                                std::abs(1.1 * flow.expected_bulk_velocity - flow.frame_velocity));
  // Speeds are known a step late, so the force may add only a tenth to the CFL number in a step.
  const double gain = std::sqrt(std::abs(flow.pressure_gradient.value_or(0)) / (0.1 * cfl * dx));
  const double rate = std::max({speed / (cfl * dx), gain, viscous_rate});
  return rate > 0 ? 1 / rate : kLongestOfAll;
}

double in_plane_eigenvalue(const Case& settings) {
  const double dx = settings.grid.dx();
  const double dz = settings.grid.dz();
  return 4 * settings.flow.viscosity * (1 / (dx * dx) + 1 / (dz * dz));
}

}  // namespace

StepSize::StepSize(const Case& settings)
    : fixed_(settings.time.dt.has_value()),
      cfl_(settings.time.cfl.value_or(kDefaultCfl)),
      viscosity_(settings.flow.viscosity),
      viscous_rate_(in_plane_eigenvalue(settings) / kExplicitInPlane),
      longest_(settings.time.dt.value_or(longest_step(settings, cfl_, viscous_rate_))) {}

double StepSize::choose(Speeds speeds, double previous) const {
  if (fixed_) return longest_;
  const double mean_flow_cfl = kMeanFlowCfl * std::max(1.0, cfl_ / kDefaultCfl);
  const double advective = std::max(speeds.cell / cfl_, speeds.mean / mean_flow_cfl);
  const double rate = std::sqrt(advective * advective + viscous_rate_ * viscous_rate_);
  const double limit = previous > 0 ? std::min(kFastestGrowth * previous, longest_) : longest_;
  return rate * limit > 1 ? 1 / rate : limit;
}

bool StepSize::is_undamped(double y) const {
  const double distance = 1 - std::abs(y);
  return viscosity_ * longest_ < 0.1 * distance * distance;
}

bool StepSize::is_runaway(Speeds speeds) const {
  return speeds.cell * std::min(longest_, kLongestOfAll) > 1e6 * cfl_;
}

}  // namespace millrace
