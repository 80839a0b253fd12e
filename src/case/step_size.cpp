#include "case/step_size.hpp"

#include <cmath>

namespace millrace::inline cases {
namespace {

const double kBroadCfl = tune("BROAD", 1.45);
const double kMostShear = tune("SHEAR", 0.55);
const double kMostDivergence = tune("DIV", 0.5);
constexpr double kFastestGrowth = 1.1;
// The largest step times viscous eigenvalue in x and z together.
constexpr double kExplicitInPlane = 0.9;
constexpr double kLongestOfAll = 1;  // for a fluid that nothing moves or slows

double longest_step(const Case& settings, double cfl, double viscous_rate) {
  const FlowSettings& flow = settings.flow;
  const double dx = settings.grid.dx();
  // A developed flow holds every speed from the wall's to a little over the bulk's.
  const double speed = std::max(std::abs(flow.frame_velocity),
                                std::abs(1.1 * flow.expected_bulk_velocity - flow.frame_velocity));
  // From rest, the force may add only a tenth of the CFL number in a step.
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
      viscous_rate_(in_plane_eigenvalue(settings) /
                    (kExplicitInPlane * std::min(cfl_ / kDefaultCfl, 1.0))),
      longest_(settings.time.dt.value_or(
          longest_step(settings, kBroadCfl * cfl_ / kDefaultCfl, viscous_rate_))) {}

double StepSize::choose(Peaks peaks, double previous) const {
  if (fixed_) return longest_;
  double rate = std::max({peaks.speed / kDefaultCfl, peaks.broad_speed / kBroadCfl,
                          peaks.shear / kMostShear}) *
                kDefaultCfl / cfl_;
  if (previous > 0) {
    // The divergence goes as the fourth power of the step.
    const double excess = std::sqrt(std::sqrt(previous * peaks.divergence / kMostDivergence));
    rate = std::max(rate, std::max(excess, 1 / kFastestGrowth) / previous);
  }
  return rate * longest_ > 1 ? 1 / rate : longest_;
}

bool StepSize::accepts(Peaks peaks, double step) const {
  return fixed_ ||
         (step * peaks.speed < 2 * kDefaultCfl && step * peaks.divergence < 3 * kMostDivergence);
}

bool StepSize::is_runaway(double speed) const {
  return speed * std::min(longest_, kLongestOfAll) > 1e6 * cfl_;
}

}  // namespace millrace::inline cases
