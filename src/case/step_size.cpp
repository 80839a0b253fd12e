#include "case/step_size.hpp"

#include <cmath>

namespace millrace::inline cases {
namespace {

// Advection is stable up to a CFL number of sqrt(3), or 1.49 with one solve a step. A single cell
// can take more, since a burst is a few cells wide and soon gone.
constexpr double kBroadCfl = 1.45;
// For accuracy. The mean shear peaks at a wall, so this is the step in viscous time units.
constexpr double kMostShear = 0.55;
// With one solve a step, grid noise shows in dt div(u) long before it shows in the speeds.
// Turbulence has 0.05 to 0.4, and an explosion begins at about 2.
constexpr double kMostDivergence = 0.5;
// The pressure is extrapolated from the last two steps.
constexpr double kFastestGrowth = 1.1;
// The largest step times viscous eigenvalue in x and z together.
constexpr double kExplicitInPlane = 0.9;
constexpr double kLongestOfAll = 1;  // for a fluid that nothing moves or slows

// A step that ends this far past the default's limits is taken again.
constexpr double kMostOvershoot = 1.4;
constexpr double kMostDivergenceOfAll = 1.5;

double longest_step(const Case& settings, double scale) {
  const FlowSettings& flow = settings.flow;
  const double dx = settings.grid.dx();
  const double dz = settings.grid.dz();
  const double reach = scale * kBroadCfl * dx;
  // A developed flow holds every speed from the wall's to a little over the bulk's.
  const double speed = std::max(std::abs(flow.frame_velocity),
                                std::abs(1.1 * flow.expected_bulk_velocity - flow.frame_velocity));
  // From rest, the force may add only a tenth of the CFL number in a step.
  const double gain = std::sqrt(std::abs(flow.pressure_gradient.value_or(0)) / (0.1 * reach));
  const double viscous = 4 * flow.viscosity * (1 / (dx * dx) + 1 / (dz * dz)) /
                         (kExplicitInPlane * std::min(scale, 1.0));
  const double rate = std::max({speed / reach, gain, viscous});
  return rate > 0 ? 1 / rate : kLongestOfAll;
}

double advective_rate(Peaks peaks) {
  return std::max(peaks.speed / kDefaultCfl, peaks.broad_speed / kBroadCfl);
}

}  // namespace

StepSize::StepSize(const Case& settings)
    : fixed_(settings.time.dt.has_value()),
      scale_(settings.time.cfl.value_or(kDefaultCfl) / kDefaultCfl),
      longest_(settings.time.dt.value_or(longest_step(settings, scale_))) {}

double StepSize::choose(Peaks peaks, double previous) const {
  if (fixed_) return longest_;
  double rate = std::max(advective_rate(peaks), peaks.shear / kMostShear) / scale_;
  if (previous > 0) {
    // The divergence goes as the fourth power of the step.
    const double excess = std::sqrt(std::sqrt(previous * peaks.divergence / kMostDivergence));
    rate = std::max(rate, std::max(excess, 1 / kFastestGrowth) / previous);
  }
  return rate * longest_ > 1 ? 1 / rate : longest_;
}

bool StepSize::accepts(Peaks peaks, double step) const {
  return fixed_ || (std::isfinite(peaks.speed) && step * advective_rate(peaks) < kMostOvershoot &&
                    step * peaks.divergence < kMostDivergenceOfAll);
}

bool StepSize::is_runaway(double speed) const {
  return !(speed * std::min(longest_, kLongestOfAll) < 1e6 * kDefaultCfl);
}

}  // namespace millrace::inline cases
