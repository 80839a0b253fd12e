#include "case/step_size.hpp"

#include <cmath>

namespace millrace::inline cases {
namespace {

// Advection is stable up to a CFL number of sqrt(3), or 1.49 with one solve a step. Turbulence can
// take more, since its peaks of speed are a few cells wide and soon gone. Peak speed over peak
// strain tells that width, in cells.
constexpr double kSmoothCfl = 1.45;
constexpr double kNarrowPeak = 4;
constexpr double kWidePeak = 8;

// With one solve a step, grid noise shows in dt div(u) long before it shows in the speeds, and
// explodes once that passes 1. Turbulence at the default CFL number has 0.05 to 0.3.
constexpr double kMostDivergence = 0.4;

// The largest dt times viscous eigenvalue, in x and z together. Stages are stable up to 2.5 in all.
constexpr double kExplicitInPlane = 0.9;

constexpr double kFastestGrowth = 1.1;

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

// With one solve a step, dt times a lasting shear must stay small too, or the extrapolated pressure
// feeds on its own error. A laminar flow's shear is in proportion to dx times its peak of speed.
// The figures are from a scan of laminar flows, and bind only on cells far too long for turbulence.
double cfl_that_shear_allows(const Grid& grid) { return std::max(0.36 / grid.dx(), 0.7); }

double in_plane_eigenvalue(const Case& settings) {
  const double dx = settings.grid.dx();
  const double dz = settings.grid.dz();
  return 4 * settings.flow.viscosity * (1 / (dx * dx) + 1 / (dz * dz));
}

}  // namespace

StepSize::StepSize(const Case& settings)
    : fixed_(settings.time.dt.has_value()),
      cfl_(settings.time.cfl.value_or(kDefaultCfl)),
      shear_cfl_(cfl_that_shear_allows(settings.grid)),
      viscous_rate_(in_plane_eigenvalue(settings) / kExplicitInPlane),
      longest_(settings.time.dt.value_or(longest_step(settings, cfl_, viscous_rate_))) {}

double StepSize::choose(Peaks peaks, double previous) const {
  if (fixed_) return longest_;
  // A cfl above the default raises every limit with it.
  const double daring = std::max(1.0, cfl_ / kDefaultCfl);
  const double width = peaks.strain > 0 ? peaks.speed / peaks.strain : kWidePeak;
  const double roughness = std::clamp((kWidePeak - width) / (kWidePeak - kNarrowPeak), 0.0, 1.0);
  const double rough_cfl = kSmoothCfl + roughness * (kDefaultCfl - kSmoothCfl);
  const double cfl = std::min(cfl_, daring * std::min(rough_cfl, shear_cfl_));
  const double advective = peaks.speed / cfl;
  const double rate = std::sqrt(advective * advective + viscous_rate_ * viscous_rate_);

  double limit = longest_;
  if (previous > 0) {
    // The divergence goes as the fourth power of the step.
    const double excess = std::sqrt(std::sqrt(previous * peaks.divergence / kMostDivergence));
    limit = std::min(limit, previous / std::max(excess / daring, 1 / kFastestGrowth));
  }
  return rate * limit > 1 ? 1 / rate : limit;
}

bool StepSize::is_runaway(double speed) const {
  return speed * std::min(longest_, kLongestOfAll) > 1e6 * cfl_;
}

}  // namespace millrace::inline cases
