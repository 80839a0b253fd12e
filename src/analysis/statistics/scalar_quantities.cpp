#include "analysis/statistics/scalar_quantities.hpp"

#include <cmath>

#include "analysis/statistics/column.hpp"
#include "analysis/statistics/wall_quantities.hpp"
#include "analysis/statistics/walls.hpp"

namespace millrace::inline analysis {
namespace {

// Of the lower wall, and of the upper.
using AtWalls = std::array<double, 2>;

class ScalarProfiles {
 public:
  ScalarProfiles(const Averages& averages, const Case& settings, Index number)
      : averages_(averages),
        settings_(settings),
        scalar_(settings.scalars[number]),
        number_(number),
        d_(settings.grid),
        diffusivity_(scalar_.diffusivity(settings.flow)),
        mean_(of([](const auto& at) { return at.s.first; }) + origin_of(scalar_)) {
    for (std::size_t side = 0; const Wall& wall : walls_of(settings)) {
      Ghost ghost = wall.scalars[number];
      if (scalar_.has_unsteady_walls())
        ghost.offset = averages(Statistic::wall_offsets)
                           .at(wall.inside * std::ssize(settings.scalars) + number);
      given_[side] = ghost.offset;
      wall_value_[side] = (ghost.of(mean_[wall.inside]) + mean_[wall.inside]) / 2;
      wall_flux_[side++] =
          flux_through(wall, settings.grid, ghost, diffusivity_, mean_[wall.inside]);
    }
  }

  const AtWalls& wall_flux() const { return wall_flux_; }

  void add_to(std::vector<Quantity>& quantities) const {
    const double sign = averages_.symmetry.of_scalar.at(number_), even = sign * sign;
    const auto add = [&](const char* name, int velocity, int power, double mirror,
                         const WallNormalColumn& values) {
      quantities.push_back({.name = group_of(scalar_) + name,
                            .dimension = {velocity, 0, power, number_},
                            .values = {std::begin(values), std::end(values)},
                            .mirror = mirror});
    };
    const auto add_at_walls = [&](const char* name, Dimension dimension, AtWalls values) {
      quantities.push_back(
          {group_of(scalar_) + name, dimension, {values[0], values[1]}, {Abscissa::boundary_y}});
    };
    const WallNormalColumn variance = of([](const auto& at) { return std::max(at.s.second, 0.0); });
    WallNormalColumn divisor = variance;
    const WallNormalColumn about_origin = mean_ - origin_of(scalar_);
    divisor[divisor <= kLeastRelativeVariance * about_origin * about_origin] = std::nan("");
    const WallNormalColumn turbulent =
        means(appended(of([](const auto& at) { return at.v_flux; }), 0));
    WallNormalColumn conducted = -diffusivity_ * d_.slope_on_faces(mean_);
    conducted[0] = wall_flux_[0];
    conducted[conducted.size() - 1] = -wall_flux_[1];

    add("mean", 0, 1, sign > 0 ? 1 : 0, mean_);
    add_from_wall(quantities);
    add("variance", 0, 2, even, variance);
    add("flux_x", 1, 1, sign, of([](const auto& at) { return at.u_flux; }));
    add("flux_y", 1, 1, -sign, turbulent);
    add("flux_z", 1, 1, sign, of([](const auto& at) { return at.w_flux; }));
    add("molecular_flux", 1, 1, -sign, means(conducted));
    add("total_flux", 1, 1, -sign, means(conducted) + turbulent);
    add("skewness", 0, 0, sign,
        of([](const auto& at) { return at.s.third; }) / (divisor * std::sqrt(divisor)));
    add("flatness", 0, 0, even,
        of([](const auto& at) { return at.s.fourth; }) / (divisor * divisor));
    add_at_walls("wall_value", {0, 0, 1, number_}, wall_value_);
    add_at_walls("wall_flux", {1, 0, 1, number_}, wall_flux_);
    add_at_walls("nusselt", {}, nusselt());
  }

 private:
  WallNormalColumn of(const auto& value) const {
    return column_of(records_in<ScalarMomentSums<>>(averages_(Statistic::scalar_moments)),
                     {number_, std::ssize(settings_.scalars)}, value);
  }

  // Signed so that it rises from the lower wall. Where the halves are alike, the upper half counts
  // from its own wall, so that it folds.
  void add_from_wall(std::vector<Quantity>& quantities) const {
    const bool folds = averages_.symmetry.folds_scalar(number_);
    const double level = (d_.dy * mean_).sum() / d_.dy.sum();
    Quantity rise{.name = group_of(scalar_) + "from_wall",
                  .dimension = {0, 0, 1, number_},
                  .mirror = folds ? 1.0 : 0.0};
    for (Index j = 0; j < settings_.grid.ny(); ++j) {
      const std::size_t side = folds && settings_.grid.y(j) > 0 ? 1 : 0;
      const double fall = wall_flux_[side] != 0 ? wall_flux_[side] : wall_value_[side] - level;
      rise.values.push_back((fall < 0 ? -1 : 1) * (wall_value_[side] - mean_[j]));
    }
    quantities.push_back(std::move(rise));
  }

  // Weighted by the flow past the walls, along its mean direction, if there is one.
  double bulk() const {
    if (!averages_.regime.flows_past_walls) return (d_.dy * mean_).sum() / d_.dy.sum();
    InPlane flow{}, carried{};
    for (Index j = 0; j < settings_.grid.ny(); ++j) {
      const InPlane past = less(averages_.steady_velocity(j), mean_wall_velocity(settings_));
      for (const std::size_t axis : {0, 1}) {
        flow.at(axis) += d_.dy[j] * past.at(axis);
        carried.at(axis) += d_.dy[j] * past.at(axis) * mean_[j];
      }
    }
    return dot(carried, flow) / dot(flow, flow);
  }

  // Whether, as the walls were during the average, it enters by one and leaves by the other.
  bool passes_across() const {
    const bool held_below = scalar_.values[0].has_value(),
               held_above = scalar_.values[1].has_value();
    if (averages_.regime.has_source.at(number_)) return false;
    if (held_below && held_above) return given_[0] != given_[1];
    if (held_below || held_above) return given_[held_below ? 1 : 0] != 0;
    return given_[0] != 0 && given_[1] != 0 && (given_[0] < 0) != (given_[1] < 0);
  }

  AtWalls nusselt() const {
    constexpr double kWholeHeight = 2;
    const bool across = passes_across();
    AtWalls numbers{};
    for (const std::size_t side : {0, 1})
      if (wall_flux_[side] != 0)
        numbers[side] =
            wall_flux_[side] * (across ? height_of(settings_.grid) : kWholeHeight) /
            (diffusivity_ * (wall_value_[side] - (across ? wall_value_[1 - side] : bulk())));
    return numbers;
  }

  const Averages& averages_;
  const Case& settings_;
  const ScalarSettings& scalar_;
  Index number_;
  Spacings d_;
  double diffusivity_;
  WallNormalColumn mean_;
  AtWalls given_{};  // in proportion to the mean of the value or the flux that the case gives
  AtWalls wall_value_{}, wall_flux_{};
};

}  // namespace

void add_scalar_quantities(const Averages& averages, const Case& settings,
                           std::vector<Quantity>& quantities) {
  AtWalls rising_buoyancy{};
  for (Index number = 0; number < std::ssize(settings.scalars); ++number) {
    const ScalarProfiles profiles(averages, settings, number);
    profiles.add_to(quantities);
    rising_buoyancy[0] += settings.scalars[number].buoyancy * profiles.wall_flux()[0];
    rising_buoyancy[1] -= settings.scalars[number].buoyancy * profiles.wall_flux()[1];
  }
  if (!is_buoyant(settings) || !averages.regime.is_sheared) return;
  Quantity length{"walls/obukhov_length", {0, 1}, {}, {Abscissa::boundary_y}};
  for (std::size_t side = 0; const InPlane stress : steady_stresses(averages, settings)) {
    const double size = size_of_stress(stress, settings);
    length.values.push_back(-size * std::sqrt(size) /
                            (kKarmanOfSurfaceLayer * rising_buoyancy[side++]));
  }
  quantities.push_back(std::move(length));
}

}  // namespace millrace::inline analysis
