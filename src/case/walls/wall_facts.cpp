#include "case/walls/wall_facts.hpp"

#include "case/walls/blowing.hpp"
#include "case/walls/wall_slip.hpp"

namespace millrace::inline cases {

double grip_of(const Case& settings, WallSide side, Index component) {
  if (is_lid(settings, side)) return 0;
  const double cell = settings.grid.dy(side == kLowerWall ? 0 : settings.grid.ny() - 1);
  return 1 / (1 + 2 * WallSlip::lengths(settings)[component == kU ? 0 : 1] / cell);
}

double slip_under(const Case& settings, double stress) {
  const double length = WallSlip::lengths(settings)[0];
  return length > 0 && settings.flow.viscosity > 0 ? length * stress / settings.flow.viscosity : 0;
}

double expected_slip(const Case& settings) {
  const double friction = settings.flow.expected_friction_velocity;
  const double most = slip_under(settings, friction * friction);
  return most > 0 ? std::clamp(through_flow(settings)[0], -most, most) : 0;
}

bool blows(const Case& settings, WallSide side) {
  return !is_lid(settings, side) && (Transpiration::acts(settings) || Opposition::acts(settings));
}

bool blows_by_feedback(const Case& settings) { return Opposition::acts(settings); }

bool has_plain_walls(const Case& settings) {
  return !WallSlip::acts(settings) && !blows(settings, kLowerWall);
}

std::optional<Oscillation> sine_on_walls(const Case& settings) {
  return settings.walls.oscillation ? settings.walls.oscillation : Transpiration::of(settings);
}

}  // namespace millrace::inline cases
