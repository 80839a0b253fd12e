// The friction correlation that links a channel's bulk and friction velocities.
//
// U_b / u_tau = 2.54 ln Re_tau + 2.41, or the laminar Re_tau / 3 where that is less.
#pragma once

namespace millrace::inline cases {

// Both take and give magnitudes, and accept a viscosity of 0.
double bulk_velocity_for(double friction_velocity, double viscosity);
double friction_velocity_for(double bulk_velocity, double viscosity);

}  // namespace millrace::inline cases
