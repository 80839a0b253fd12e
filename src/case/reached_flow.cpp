#include "case/reached_flow.hpp"

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>

#include "base/portable_math.hpp"
#include "case/bisection.hpp"
#include "case/drives.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"

namespace millrace::inline cases {
namespace {

// A flow whose drive is within this part of the present one has caught up with it.
constexpr double kCaughtUp = 0.02;
// Eddies outlive the trough of a pulsation, so a flow counts as having this part of its mean drive.
constexpr double kLeastOfPulsation = 1.0 / 3;
// Where the bulk is held, momentum only moves within the channel, and the profile settles this many
// times as fast. They are the ratios of the slowest laminar modes.
constexpr double kHasteOfSliding = 4;
constexpr double kHasteUnderFlowRate = 8;

using Complex = std::complex<double>;  // u + i w

// The mean push whose steady flow has the bulk velocity of `time`. The bulk gains the true push,
// less the walls' stress and the drags. The implicit steps shorten towards `time`, since the flow
// forgets.
double push_reached(const Case& settings, double time) {
  using terms::Forces;
  constexpr int kSteps = 400, kHalvings = 30;
  constexpr double kShareOfRest = 0.03;
  Case held = settings;  // with the drag that stands on the walls by then
  const auto bulk_of = [&](double stress) {
    return std::copysign(speed_under_stress(held, std::abs(stress)), stress);
  };
  const double first = mean_push(settings)[0], of_turbines = drag_of_turbines(settings);
  double stress = std::copysign(stress_under_push(settings, first), first), now = 0;
  Resistance resistance = resistance_of(settings);
  for (int step = 0; step < kSteps && time > 0; ++step) {
    const double dt = kShareOfRest * (time - now), bulk = bulk_of(stress);
    // A change in that drag changes the stress at once, and the bulk only in time.
    for (std::size_t n = 0; n < Forces::of(settings).size(); ++n)
      held.own.edit<Forces::Settings>().all[n].factor = Forces::of(settings)[n].factor.at(now + dt);
    for (int n = 0; n < kHalvings && bulk_of(stress) != bulk; ++n) stress *= bulk / bulk_of(stress);
    const auto mapped = [&](Forces::Kind kind) {
      return Forces::mean(settings, kind, now, now + dt);
    };
    const double push = *settings.flow.pressure_gradient +
                        mean_added_force(settings, now, now + dt) + mapped(Forces::kAlongX);
    resistance = {mapped(Forces::kLinearDrag), of_turbines + mapped(Forces::kQuadraticDrag)};
    const auto excess = [&](double next) {
      const double speed = bulk_of(next);
      return speed - bulk - dt * (push - next - resistance.at(speed));
    };
    const auto [low, high] = std::minmax({stress, push - resistance.at(bulk)});
    stress = root_between(low, high, excess, kHalvings);
    now += dt;
  }
  return stress + resistance.at(bulk_of(stress));
}

double drive_reached(const Case& settings, double time) {
  return settings.flow.bulk_velocity ? bulk_velocity_at(settings, time)
                                     : push_reached(settings, time);
}

// Z - V at `time`, where V is that velocity, and dZ/dt = -rate (Z - V).
Complex lag_behind(const std::optional<VelocityInTime>& velocity, double time, Complex rate) {
  const auto left_since = [&](double then) {
    const Complex power = -rate * std::max(time - then, 0.0);
    return portable::exp(power.real()) *
           Complex(portable::cos(power.imag()), portable::sin(power.imag()));
  };
  Complex lag;
  for (std::size_t axis = 0; velocity && axis < velocity->size(); ++axis) {
    const std::vector<Polyline::Point>& points = velocity->at(axis).points();
    for (std::size_t n = 1; n < points.size(); ++n) {
      const Polyline::Point from = points[n - 1], to = points[n];
      const double slope = (to[1] - from[1]) / (to[0] - from[0]);
      lag += (axis == 0 ? Complex(slope) : Complex(0, slope)) *
             (left_since(from[0]) - left_since(to[0])) / rate;
    }
  }
  return lag;
}

// Gives `steady` the walls and the wind that the flow has reached. Friction draws it after them,
// and it circles a new wind in an inertial oscillation.
void lag_walls_and_wind(const Drives& drives, double time, Case& steady) {
  FlowSettings& flow = steady.flow;
  const double speed = std::abs(stirring_speed(steady)), friction = flow.expected_friction_velocity;
  const double rate = std::max(std::numbers::pi * std::numbers::pi / 4 * flow.viscosity,
                               speed > 0 ? friction * friction / speed : 0);
  const double coriolis = 2 * flow.rotation[1];
  const auto add = [&](InPlane& velocity, Complex lag) {
    if (norm(InPlane{lag.real(), lag.imag()}) >
        kCaughtUp * (speed > 0 ? speed : drives.greatest_speed))
      velocity = {velocity[0] + lag.real(), velocity[1] + lag.imag()};
  };
  // Half of the upper wall's, plus `sign` times half of the lower one's.
  const auto lag_of_walls = [&](double sign, double haste) {
    const double own = haste * rate + std::abs(coriolis);
    return 0.5 * (lag_behind(drives.walls[steady.walls.open ? 0 : 1], time, own) +
                  sign * lag_behind(drives.walls[0], time, own));
  };
  const Complex shared = lag_of_walls(1, flow.bulk_velocity ? kHasteUnderFlowRate : 1);
  const Complex sliding = lag_of_walls(-1, kHasteOfSliding);
  add(steady.walls.bottom_velocity, shared - sliding);
  if (!steady.walls.open) add(steady.walls.top_velocity, shared + sliding);
  if (flow.geostrophic_wind)
    add(*flow.geostrophic_wind, lag_behind(drives.wind, time, {rate, -coriolis}));
  expect_velocities(steady);
}

}  // namespace

Case flow_reached_at(const Case& settings, double time) {
  Case steady = driven_as_at(settings, time);
  const Drives& drives = drives_of(settings);
  if (drives.wind || drives.walls[0] || drives.walls[1]) lag_walls_and_wind(drives, time, steady);
  if (settings.flow.geostrophic_wind ||
      (!drives.along_x && !drives.pulsation && !terms::Forces::push_changes(settings)))
    return steady;
  double reached = drive_reached(without_pulsation(settings), time);
  if (drives.pulsation && reached != 0)
    reached *= std::max(drive_reached(settings, time) / reached, kLeastOfPulsation);
  FlowSettings& flow = steady.flow;
  const double drive = flow.bulk_velocity.value_or(mean_push(steady)[0]);
  // Without a drive there is no speed to scale by, and a flow that dies away is left as it is.
  if (drive == 0 || std::abs(reached - drive) <= kCaughtUp * std::abs(drive)) return steady;
  if (flow.bulk_velocity)
    flow.bulk_velocity = reached;
  else
    *flow.pressure_gradient += reached - drive;
  expect_velocities(steady);
  return steady;
}

Case without_pulsation(Case settings) {
  settings.own.edit<Drives>().pulsation.reset();
  return settings;
}

}  // namespace millrace::inline cases
