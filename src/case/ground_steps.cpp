#include "case/ground_steps.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "case/drives.hpp"
#include "case/relief.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"

namespace millrace::inline cases {
namespace {

// Parts of the friction velocity: that at which the ground may typically seep, and that which a
// step may add to the fluid unforeseen. A bluff body magnifies the second.
constexpr double kMostSeepage = 0.004;
constexpr double kMostUnforeseen = 0.002;
// Of its distance from a change, which a step may be longer than the step at that change.
constexpr double kShareOfDistance = 0.05;
// A steady force is foreseen, and only seeps. So a step may add this many times as much with it.
constexpr double kEaseOfSteadyForce = 25;
// A start meets the ground abruptly. In its first step the flow crosses this part of a cell.
constexpr double kFirstCrossing = 0.02;
// Of the time. A much shorter step would be lost in its rounding.
constexpr double kShortestStep = 1e-14;
// In a step in which the flow moves less far, a float's rounding is over a hundredth of the drive.
constexpr double kShortestWayInFloat = 1e-5;

bool stands_in_the_way(const Case& settings) {
  return relief_of(settings).exists() && relief_of(settings).period(settings.grid).size() > 1;
}

// The highest rate that any change of the forces asks for at one time.
class Jolts {
 public:
  Jolts(double time, double allowed) : time_(time), allowed_(allowed) {}

  double rate() const { return rate_; }

  // The force is `scale` times the table.
  void add_force(const Polyline& table, double scale) {
    const std::vector<Polyline::Point>& points = table.points();
    const double range = scale * (table.greatest() - table.least());
    for (std::size_t n = 1; n < points.size(); ++n) {
      const Polyline::Point from = points[n - 1], to = points[n];
      if (const double change = scale * std::abs(to[1] - from[1]); change > 0)
        add(from[0], to[0], step_for(allowed_, change, to[0] - from[0], range));
    }
  }

  // The force is the table's slope.
  void add_flow_rate(const Polyline& table, double greatest_friction) {
    const std::vector<Polyline::Point>& points = table.points();
    const auto length = [&](std::size_t n) -> double {
      return n == 0 || n == points.size() ? INFINITY : points[n][0] - points[n - 1][0];
    };
    const auto slope = [&](std::size_t n) {
      return std::isinf(length(n)) ? 0 : (points[n][1] - points[n - 1][1]) / length(n);
    };
    // The stress that is measured leaps with this force, so the friction follows the table instead.
    const double fastest = std::max(table.greatest(), -table.least());
    const auto allowed_at = [&](std::size_t n) {
      return kMostUnforeseen * greatest_friction *
             std::max(std::abs(points[n][1]) / fastest, kLeastFriction);
    };
    double steepest = 0;
    for (std::size_t n = 1; n < points.size(); ++n) {
      const double force = std::abs(slope(n));
      if (force == 0) continue;
      steepest = std::max(steepest, force);
      add(points[n - 1][0], points[n][0],
          kEaseOfSteadyForce * std::max(allowed_at(n - 1), allowed_at(n)) / force);
    }
    for (std::size_t n = 0; n < points.size(); ++n) {
      const double change = std::abs(slope(n + 1) - slope(n));
      if (change == 0) continue;
      // Corners that are closer than a step add up.
      const double among_others =
          step_for(allowed_at(n), change, std::min(length(n), length(n + 1)), 2 * steepest);
      add(points[n][0], points[n][0], std::min(allowed_at(n) / change, among_others));
    }
  }

  // For a force that may change at this rate at any time.
  void add_slope(double slope) { rate_ = std::max(rate_, std::sqrt(slope / allowed_)); }

  // For a change that needs this step between those times.
  void add(double from, double to, double step) {
    const double distance = std::max({from - time_, time_ - to, 0.0});
    rate_ =
        std::max(rate_, 1 / (std::max(step, kShortestStep * time_) + kShareOfDistance * distance));
  }

 private:
  // No step misses more than the force's whole range.
  static double step_for(double allowed, double change, double duration, double range) {
    return std::max(allowed / range, std::sqrt(allowed * duration / change));
  }

  double time_, allowed_;
  double rate_ = 0;
};

}  // namespace

double seepage_unit(const Case& settings) {
  const double speed = usual_speed(settings);
  return speed > 0 ? speed * speed / settings.grid.dx() : 1;
}

double rate_for_seepage(const Case& settings, double seepage, double friction_velocity) {
  return friction_velocity > 0
             ? seepage * seepage_unit(settings) / (kMostSeepage * friction_velocity)
             : 0;
}

double rate_for_jolts(const Case& settings, double time, double friction_velocity) {
  if (!stands_in_the_way(settings) || friction_velocity == 0) return 0;
  Jolts jolts(time, kMostUnforeseen * friction_velocity);
  if (const double speed = usual_speed(settings); speed > 0)
    jolts.add(0, 0, kFirstCrossing * settings.grid.dx() / speed);
  const Drives& drives = drives_of(settings);
  const bool by_flow_rate = settings.flow.bulk_velocity.has_value();
  if (drives.along_x)
    by_flow_rate ? jolts.add_flow_rate(*drives.along_x, greatest_friction_velocity(settings))
                 : jolts.add_force(*drives.along_x, 1);
  if (const auto& pulsation = drives.pulsation)
    jolts.add_slope(std::abs(pulsation->amplitude) * pulsation->frequency() *
                    (by_flow_rate ? pulsation->frequency() : 1));
  if (drives.wind) jolts.add_force((*drives.wind)[0], 2 * std::abs(settings.flow.rotation[kV]));
  for (const terms::MappedForce& force : terms::Forces::of(settings)) {
    if (!force.factor.varies()) continue;
    const double speed = usual_speed(settings);
    double strongest = 0;
    for (const auto& [name, map] : force.maps)
      strongest += map.strongest() * (name == "quadratic_drag" ? speed * speed
                                      : name == "linear_drag"  ? speed
                                                               : 1);
    jolts.add_force(force.factor, strongest);
  }
  return jolts.rate();
}

std::optional<std::string> jolt_lost_in_rounding(const Case& settings) {
  const auto& table = drives_of(settings).along_x;
  if (settings.solver.precision != Precision::mixed || settings.time.dt || !table ||
      !settings.flow.bulk_velocity || !stands_in_the_way(settings))
    return std::nullopt;
  const double steepest = kMostUnforeseen * greatest_friction_velocity(settings) *
                          std::max(table->greatest(), -table->least()) / kShortestWayInFloat;
  const std::vector<Polyline::Point>& points = table->points();
  for (std::size_t n = 1; n < points.size(); ++n)
    if (const double change = std::abs(points[n][1] - points[n - 1][1]);
        change > steepest * (points[n][0] - points[n - 1][0]))
      return fmt::format(
          "flow.bulk_velocity changes so fast at time {} that, over solid ground, rounding would "
          "spoil the drag. Spread that change over {:.2g} time units, or use solver.precision = "
          "\"double\"",
          points[n - 1][0], 1.1 * change / steepest);
  return std::nullopt;
}

}  // namespace millrace::inline cases
