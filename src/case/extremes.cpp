#include "case/extremes.hpp"

#include <algorithm>

#include "case/scales.hpp"
#include "case/timetables.hpp"

namespace millrace::inline cases {
namespace {

Case at_flow_rate(Case steady, double bulk) {
  steady.flow.pressure_gradient.reset();
  steady.flow.bulk_velocity = bulk;
  expect_velocities(steady);
  return steady;
}

Extreme extreme_of(const Case& steady, double time) {
  const FlowSettings& flow = steady.flow;
  const double walls = mean_wall_velocity(steady)[0], sliding = sliding_velocity(steady)[0];
  const auto [slowest, fastest] =
      std::minmax({walls - sliding, walls + sliding, flow.expected_bulk_velocity});
  return {.time = time,
          .flow_rate = flow.bulk_velocity,
          .slowest = slowest,
          .fastest = fastest,
          .stirring = std::abs(stirring_speed(steady)),
          .speed = usual_speed(steady),
          .friction = flow.expected_friction_velocity,
          .frame = automatic_frame(steady)};
}

// The bulk velocity moves towards that of the steady case, by no more than the impulse.
double bulk_after(double bulk, const Case& steady, double impulse) {
  return bulk + std::clamp(steady.flow.expected_bulk_velocity - bulk, -impulse, impulse);
}

// `sign` is 1 for the crest of the pulsation, and -1 for its trough.
Case pulsed(Case steady, double bulk, const Pulsation& pulsation, double sign) {
  const double swing = sign * pulsation.amplitude;
  if (!steady.flow.pressure_gradient) return at_flow_rate(std::move(steady), bulk + swing);
  *steady.flow.pressure_gradient += swing;
  expect_velocities(steady);
  return at_flow_rate(steady, bulk_after(bulk, steady, std::abs(swing) / pulsation.frequency()));
}

// The size of the push along x, less the drags on a flow with this bulk velocity.
double net_push(const Case& steady, double bulk) {
  return std::abs(mean_push(steady)[0]) - resistance_of(steady).at(std::abs(bulk));
}

// Speeds that come of several timetables, and so may peak where none of them does.
std::array<double, 6> joint_speeds(const Case& settings, double time) {
  const InPlane bottom = wall_velocity_at(settings, 0, time);
  const InPlane top = settings.walls.open ? bottom : wall_velocity_at(settings, 1, time);
  const InPlane walls{(bottom[0] + top[0]) / 2, (bottom[1] + top[1]) / 2};
  InPlane outer = settings.flow.geostrophic_wind ? wind_at(settings, time) : walls;
  if (settings.flow.bulk_velocity)
    outer[0] = drives_of(settings).along_x ? drives_of(settings).along_x->at(time)
                                           : *settings.flow.bulk_velocity;
  const auto [slowest, fastest] = std::minmax({bottom[0], top[0], outer[0]});
  return {norm(less(outer, walls)),
          norm(less(top, bottom)),
          norm(bottom),
          norm(top),
          slowest,
          -fastest};
}

std::vector<double> times_of_extremes(const Case& settings) {
  const Timetables tables = driving_tables(settings);
  auto greatest = joint_speeds(settings, 0);
  std::vector<double> times(greatest.size());
  for (const double time : corner_times(tables))
    for (std::size_t n = 0; const double speed : joint_speeds(settings, time)) {
      if (speed > greatest.at(n)) std::tie(greatest.at(n), times[n]) = std::pair(speed, time);
      ++n;
    }
  return telling_times(tables, std::move(times));
}

}  // namespace

// A flow lags a force, so a short gust leaves it far slower than a lasting one would.
std::vector<Extreme> extremes_of(const Case& settings) {
  if (!has_changing_drive(settings)) return {};
  const Drives& drives = drives_of(settings);
  const bool lags = !settings.flow.bulk_velocity && !settings.flow.geostrophic_wind &&
                    (drives.along_x || terms::Forces::push_changes(settings));
  std::vector<Extreme> extremes;
  Case steady = driven_as_at(settings, 0);
  double bulk = 0, now = 0;
  const auto note = [&](bool has_caught_up) {
    if (has_caught_up) bulk = steady.flow.expected_bulk_velocity;
    extremes.push_back(extreme_of(has_caught_up ? steady : at_flow_rate(steady, bulk), now));
    for (const double sign : {-1, 1})
      if (drives.pulsation)
        extremes.push_back(extreme_of(pulsed(steady, bulk, *drives.pulsation, sign), now));
  };
  for (const double time : times_of_extremes(settings)) {
    const Case before = std::exchange(steady, driven_as_at(settings, time));
    if (lags && time > 0) {
      const double friction = at_flow_rate(steady, bulk).flow.expected_friction_velocity;
      const double force = (net_push(before, bulk) + net_push(steady, bulk)) / 2;
      bulk = bulk_after(bulk, steady, std::abs(force - friction * friction) * (time - now));
    }
    now = time;
    note(!lags || time == 0);
  }
  if (lags) note(true);
  return extremes;
}

void expect_extremes(const std::vector<Extreme>& extremes, Case& settings) {
  const auto greatest_in = [&](double Extreme::*member) {
    return extremes.empty() ? Extreme{} : std::ranges::max(extremes, {}, member);
  };
  const Extreme strongest = greatest_in(&Extreme::speed);
  Drives& drives = settings.own.edit<Drives>();
  drives.greatest_speed = strongest.speed;
  drives.greatest_friction = greatest_in(&Extreme::friction).friction;
  drives.strongest_time = strongest.time;
  drives.strongest_flow_rate = strongest.flow_rate;
}

Case strongest_flow(const Case& settings) {
  const Drives& drives = drives_of(settings);
  Case steady = driven_as_at(settings, drives.strongest_time);
  if (!drives.strongest_flow_rate) return steady;
  return at_flow_rate(std::move(steady), *drives.strongest_flow_rate);
}

}  // namespace millrace::inline cases
