// journal/slow-means.md has the measurements behind this.
#include "analysis/statistics/wandering.hpp"

#include <cmath>

#include "base/portable_math.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"

namespace millrace::inline analysis {
namespace {

// When the bulk veers, the flow at the walls and their stress follow it by about this part.
constexpr double kVeerAtWall = 0.5;
// Among turbines, at least this part of that hold on the bulk's direction is left.
constexpr double kLeastHoldOnWakes = 0.5;
// No place follows a scalar's mean over the volume by more than this.
constexpr double kMostFollowing = 1.5;

WindowTotals mean_of(std::span<const WindowTotals> totals, const std::vector<Window>& pieces,
                     std::span<const double> gains) {
  WindowTotals mean{};
  double weight = 0;
  for (std::size_t n = 0; n < totals.size(); ++n) {
    WindowTotals own = totals[n];
    const double share = gains[n] * pieces[n].weight;
    for (auto value = values_of_one(own).begin(); double& sum : values_of_one(mean))
      sum += share * *value++;
    weight += share;
  }
  for (double& sum : values_of_one(mean)) sum /= weight;
  return mean;
}

// The mean over that many of its memories has only this part of the error that its noise implies.
double reached_in(double memories) {
  const double part = memories > 0 ? 1 - (1 - portable::exp(-memories)) / memories : 0;
  return std::sqrt(std::max(part, 0.0));
}

InPlane turned(InPlane direction) { return {-direction[1], direction[0]}; }

// How much more the drags take for each share that the bulk gains along `direction`, and across it.
// A map's force takes no more, and where drags of both kinds act, the slower growth is the safe
// one. Turbines do not resist a drift across, which even takes their wakes out of their way.
InPlane growth_of_drags(const Case& settings, const Window& span, double friction, InPlane thrust,
                        InPlane direction) {
  using terms::Forces;
  const auto mapped = [&](Forces::Kind kind) {
    return height_of(settings.grid) * Forces::mean(settings, kind, span.first_time, span.last_time);
  };
  const double drags = std::max(
      dot(thrust, direction) + dot({mapped(Forces::kAlongX), mapped(Forces::kAlongZ)}, direction),
      0.0);
  const bool is_linear = mapped(Forces::kLinearDrag) > 0;
  const double of_turbines = is_linear || mapped(Forces::kQuadraticDrag) > 0 ? 0 : drags;
  return {
      2 * friction + (is_linear ? 1 : 2) * drags,
      kVeerAtWall * friction * std::max(friction / (friction + of_turbines), kLeastHoldOnWakes)};
}

}  // namespace

Wandering::Wandering(const Case& settings, const Estimator& estimator,
                     std::span<const WindowTotals> totals, const Window& span, double duration) {
  for (const std::size_t side : {0, 1})
    for (const std::size_t axis : {0, 1})
      walls_.at(side).at(axis) =
          wall_velocity_at(settings, side, 0).at(axis) + span.mean_wall_shifts().at(side).at(axis);
  if (settings.walls.open) walls_[1] = walls_[0];
  const std::vector<Window>& pieces = estimator.pulse().pieces();
  Means means{mean_of(totals, pieces, estimator.gains())};
  for (Index batch = 0; batch < estimator.batches(); ++batch)
    means.without_batch.push_back(mean_of(totals, pieces, estimator.gains_without(batch)));
  measure_flow(settings, estimator, means, duration, span);
  for (std::size_t number = 0; number < settings.scalars.size(); ++number)
    measure_scalar(settings, estimator, means, number, duration);
}

// The drag grows with the momentum at one rate along the flow, and at another across it. The rest
// of the drag is noise, and moves the mean until those rates and the Coriolis force balance it.
void Wandering::measure_flow(const Case& settings, const Estimator& estimator, const Means& means,
                             double duration, const Window& span) {
  const double height = height_of(settings.grid);
  const bool is_free = !settings.flow.bulk_velocity;
  const InPlane flow{means.all.flow[0] / height,
                     has_skewed_stress(settings) ? means.all.flow[1] / height : 0};
  const InPlane apart = less(walls_[1], walls_[0]);
  flows_through_ = norm(flow) > norm(apart) / 2;
  speed_ = std::max(norm(flow), norm(apart) / 2);
  const double friction =
      size_of_stress(means.all.stress[0], settings) + size_of_stress(means.all.stress[1], settings);
  if (!(speed_ > 0 && friction > 0)) return;
  if (const InPlane most = flows_through_ ? flow : apart; is_free)
    direction_ = {most[0] / norm(most), most[1] / norm(most)};

  const double momentum = height * speed_;
  const InPlane growth = growth_of_drags(settings, span, friction, means.all.thrust, direction_);
  const double along = growth[0] / momentum, across = growth[1] / momentum;
  const double coriolis = is_free ? 2 * settings.flow.rotation[kV] : 0;
  const double determinant = along * across + coriolis * coriolis;
  const auto error_from = [&](InPlane response) {
    return estimator.error_of([&](Index batch) {
      const WindowTotals& own = means.without_batch[batch];
      const auto rest = [&](InPlane axis, double rate) {
        return dot(own.stress[0], axis) + dot(own.stress[1], axis) - rate * dot(own.flow, axis);
      };
      const InPlane noise{rest(direction_, along) + dot(own.thrust, direction_),
                          rest(turned(direction_), across)};
      return dot(response, noise) / (determinant * momentum);
    });
  };
  if (is_free) speed_error_ = error_from({across, -coriolis});
  veer_error_ = error_from({coriolis, along}) * reached_in(duration * determinant / along);
}

// Likewise, a wall's flux grows with its difference from the mean, and the rest of it is noise.
void Wandering::measure_scalar(const Case& settings, const Estimator& estimator, const Means& means,
                               std::size_t number, double duration) {
  const ScalarSettings& given = settings.scalars[number];
  const WindowTotals::Scalar& mean = means.all.scalars.at(number);
  const double height = height_of(settings.grid);
  Scalar& found = scalars_.at(number);
  found.level = mean.sum / height;
  found.spread = std::sqrt(std::max(mean.squares / height - found.level * found.level, 0.0));
  found.variance = mean.variance / height;
  std::array<double, 2> rates{};
  for (const std::size_t side : {0, 1}) {
    const double difference = mean.wall_value.at(side) - found.level;
    if (!given.values.at(side) || difference == 0) continue;
    found.held.push_back(mean.wall_value.at(side));
    rates.at(side) =
        std::max(mean.wall_flux.at(side) / difference, given.diffusivity(settings.flow) / height);
  }
  if (!(rates[0] + rates[1] > 0)) return;
  found.error = estimator.error_of([&](Index batch) {
    const WindowTotals::Scalar& own = means.without_batch[batch].scalars.at(number);
    double noise = 0;
    for (const std::size_t side : {0, 1})
      if (rates.at(side) > 0)
        noise +=
            own.wall_flux.at(side) - rates.at(side) * (own.wall_value.at(side) - own.sum / height);
    return noise / (rates[0] + rates[1]);
  });
  found.error *= reached_in(duration * (rates[0] + rates[1]) / height);
}

std::array<InPlane, 2> Wandering::shifts_of_velocity(double y, InPlane mean) const {
  if (!(speed_ > 0)) return {};
  const double past_wall = std::abs(dot(less(mean, walls_.at(y > 0 ? 1 : 0)), direction_));
  const double outer = past_wall / speed_;
  const auto scaled = [&](InPlane axis, double error) {
    return InPlane{error * past_wall * axis[0], error * past_wall * axis[1]};
  };
  return {scaled(direction_, speed_error_),
          scaled(turned(direction_), veer_error_ * std::lerp(kVeerAtWall, 1.0, outer * outer))};
}

double Wandering::shift_of_scalar(Index number, double mean) const {
  const Scalar& scalar = scalars_.at(number);
  double following = kMostFollowing;
  for (const double wall : scalar.held)
    following = std::min(following, std::abs((mean - wall) / (scalar.level - wall)));
  return following * scalar.error;
}

// Its fluctuations go as its differences from the walls. Between two values, one gains what the
// other loses. They stir up no more variance than their square, and any more is a source's own
// work.
double Wandering::growth_of_variance(Index number) const {
  const Scalar& scalar = scalars_.at(number);
  double gain = 0, differences = 0;
  for (const double wall : scalar.held) {
    gain += std::copysign(scalar.error, scalar.level - wall);
    differences += std::abs(scalar.level - wall);
  }
  const double range = std::max(differences, scalar.spread);
  const double variance = std::max(range * range, scalar.variance);
  return variance > 0 ? 2 * std::abs(gain) * range / variance : 0;
}

}  // namespace millrace::inline analysis
