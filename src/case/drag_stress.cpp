#include "case/drag_stress.hpp"

#include "case/friction.hpp"
#include "case/scales.hpp"

namespace millrace::inline cases {

Stresses stresses_of(const Case& settings) {
  const double speed = norm(through_flow(settings));
  const double friction = friction_velocity_for(speed, settings.flow.viscosity);
  const double smooth = friction * friction;
  // What stands on the walls slows the flow by this factor, at the same stress.
  const double slower = smooth > 0 ? speed / speed_under_stress(settings, smooth) : 1;
  return {smooth, smooth * (slower * slower - 1), resistance_of(settings).at(speed),
          drag_of_turbines(settings) * speed * speed};
}

}  // namespace millrace::inline cases
