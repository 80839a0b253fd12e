// Each scalar's value on a wall, or else its flux into the fluid. They are keys of [[scalars]].
#pragma once

#include "case/walls/condition.hpp"

namespace millrace::inline cases {

class ScalarWalls {
 public:
  static bool acts(const Case& settings) { return !settings.scalars.empty(); }
  // Each scalar's own symmetry is judged apart, over the times of an average.
  static terms::Traits traits(const Case& /*settings*/) { return terms::Traits::of_nothing(); }

  ScalarWalls(const Case& settings, Range /*x*/) : settings_(&settings) {}

  void set_time(double time) { time_ = time; }
  void on_mean(WallSide side, Index field, Ghost& ghost) const {
    if (field < kComponents) return;
    const ScalarSettings& scalar = settings_->scalars[field - kComponents];
    if (const auto& value = scalar.values[side]) {
      ghost = Ghost::with_value(value->at(time_));
      return;
    }
    ghost = Ghost::with_rise(rise_for(scalar.fluxes[side].at(time_), scalar, side));
  }
  double added_in_step(WallSide side, Index field, const WallStage& stage) const {
    if (field < kComponents) return 0;
    const ScalarSettings& scalar = settings_->scalars[field - kComponents];
    if (const auto& value = scalar.values[side]) return 2 * stage.added_to_value(*value);
    const Polyline& flux = scalar.fluxes[side];
    return rise_for(flux.in_step(stage.time, stage.step) - flux.at(stage.time), scalar, side);
  }

 private:
  double rise_for(double flux, const ScalarSettings& scalar, WallSide side) const {
    const Grid& grid = settings_->grid;
    const double slope = flux != 0 ? flux / scalar.diffusivity(settings_->flow) : 0;
    return slope * grid.dy(side == kLowerWall ? 0 : grid.ny() - 1);
  }

  const Case* settings_;
  double time_ = 0;
};

}  // namespace millrace::inline cases
