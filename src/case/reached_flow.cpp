#include "case/reached_flow.hpp"

#include <algorithm>
#include <cmath>

#include "case/bisection.hpp"
#include "case/drives.hpp"
#include "case/scales.hpp"

namespace millrace::inline cases {
namespace {

// A flow whose drive is within this part of the present one has caught up with it.
constexpr double kCaughtUp = 0.02;
// Eddies outlive the trough of a pulsation, so a flow counts as having this part of its mean drive.
constexpr double kLeastOfPulsation = 1.0 / 3;

// That whose steady flow has the bulk velocity of `time`. The bulk gains the true gradient, less
// that one. The implicit steps shorten towards `time`, since the flow forgets.
double gradient_reached(const Case& settings, double time) {
  constexpr int kSteps = 400;
  constexpr double kShareOfRest = 0.03;
  Case steady = steady_at(settings, 0);
  const double first = *steady.flow.pressure_gradient;
  const auto bulk_of = [&](double gradient) {
    steady.flow.pressure_gradient = gradient;
    return std::copysign(unturned_speed(steady), gradient);
  };
  double reached = first, now = 0;
  for (int step = 0; step < kSteps; ++step) {
    const double dt = kShareOfRest * (time - now), bulk = bulk_of(reached);
    const double force = first + mean_added_force(settings, now, now + dt);
    reached = root_between(std::min(reached, force), std::max(reached, force),
                           [&](double next) { return bulk_of(next) - bulk - dt * (force - next); });
    now += dt;
  }
  return reached;
}

double drive_reached(const Case& settings, double time) {
  return settings.flow.bulk_velocity ? bulk_velocity_at(settings, time)
                                     : gradient_reached(settings, time);
}

}  // namespace

Case flow_reached_at(const Case& settings, double time) {
  Case steady = steady_at(settings, time);
  const Drives& drives = drives_of(settings);
  if (drives.wind || (!drives.along_x && !drives.pulsation)) return steady;
  double reached = drive_reached(without_pulsation(settings), time);
  if (drives.pulsation && reached != 0)
    reached *= std::max(drive_reached(settings, time) / reached, kLeastOfPulsation);
  FlowSettings& flow = steady.flow;
  double& drive = flow.bulk_velocity ? *flow.bulk_velocity : *flow.pressure_gradient;
  // Without a drive there is no speed to scale by, and a flow that dies away is left as it is.
  if (drive == 0 || std::abs(reached - drive) <= kCaughtUp * std::abs(drive)) return steady;
  drive = reached;
  expect_velocities(steady);
  return steady;
}

Case without_pulsation(Case settings) {
  settings.own.edit<Drives>().pulsation.reset();
  return settings;
}

}  // namespace millrace::inline cases
