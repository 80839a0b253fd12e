// What can be told about a flow from its case alone: what acts on it, and how fast it will be.
// Whatever names no time has the drive of time 0. For another, see held_within in case/drives.hpp.
#pragma once

#include <cmath>

#include "case/case.hpp"

namespace millrace::inline cases {

inline double dot(InPlane a, InPlane b) { return a[0] * b[0] + a[1] * b[1]; }
inline double norm(InPlane a) { return std::sqrt(dot(a, a)); }
inline InPlane less(InPlane a, InPlane b) { return {a[0] - b[0], a[1] - b[1]}; }

// 2, or 1 for an open channel.
inline double height_of(const Grid& grid) { return grid.y_faces.back() - grid.y_faces.front(); }
double thinnest_cell(const Grid& grid);  // its height
// Of the box. The rest is solid ground.
double fluid_share(const Case& settings);

bool has_moving_walls(const Case& settings);
bool is_buoyant(const Case& settings);
// Whether the mean stresses on the no-slip walls may point in other directions than along x, or
// against each other. Their magnitude then sets the wall units.
bool has_skewed_stress(const Case& settings);
// Whether its part along x would not stand for it: the walls slide past each other, the frame
// turns about y, or a map pushes aside.
bool has_stress_without_sign(const Case& settings);

// Whether the mean flow has a part along z.
bool has_cross_flow(const Case& settings);

// Twice the magnitude of the rotation: the highest frequency of its waves.
double rotation_rate(const Case& settings);
// Of the walls' oscillation, as the cells of the computing frame see it.
double wave_frequency_in_frame(const Case& settings);

// At time 0: the mean velocity with which the no-slip walls slide, and half of the upper one's less
// the lower one's.
InPlane mean_wall_velocity(const Case& settings);
InPlane sliding_velocity(const Case& settings);
// What drives the flow, as seen from the walls: the wind, or else the bulk velocity.
InPlane through_flow(const Case& settings);

// The drags that no wall holds, over the fluid's volume.
struct Resistance {
  double damping = 0, drag = 0;
  double at(double speed) const { return (damping + drag * std::abs(speed)) * speed; }
};
Resistance resistance_of(const Case& settings);
// The part of that drag which is not from maps.
double drag_of_turbines(const Case& settings);
// The pressure gradient, and what the maps of forces add to it.
InPlane mean_push(const Case& settings);
// The speed past the walls at which they take so much of a push.
double speed_under_stress(const Case& settings, double stress);
// The part of a push's size that they take, in a steady flow.
double stress_under_push(const Case& settings, double push);
// The speed past the walls that the mean push along x would give without rotation.
double unturned_speed(const Case& settings);

// The value towards which something within the fluid draws a scalar, if anything does.
std::optional<double> value_drawn_to(const Case& settings, const ScalarSettings& scalar);
// From the least to the greatest of a scalar's values on the walls and in its initial profile.
double span_of_given_values(const ScalarSettings& scalar, std::optional<double> another = {});
// One over the longest step from `time` in which no drive, and no wall's value or flux, crosses
// more than a small part of its range.
double wall_change_rate(const Case& settings, double time);
// A guess at how far a scalar's values will spread, from those, its fluxes, its source and its
// noise.
double scalar_spread(const Case& settings, const ScalarSettings& scalar);
// The speed of the convection that the scalars may drive; 0 if they are all passive or stable.
double convective_speed(const Case& settings);
// The part of that which the walls and sources drive between those times, without the scalars'
// start.
double driven_convection(const Case& settings, double from, double to);
// And that which anything up to `time` may have driven.
double convection_until(const Case& settings, double time);

// The speed, relative to the walls, that can make turbulence. In a plain channel it is the expected
// bulk velocity, sign included.
double stirring_speed(const Case& settings);
// The size of the velocities in the walls' frame. It is 0 only if nothing moves the fluid.
double usual_speed(const Case& settings);

// Sets flow.expected_bulk_velocity and flow.expected_friction_velocity, for the drives of time 0.
void expect_velocities(Case& settings);
double automatic_frame(const Case& settings);

}  // namespace millrace::inline cases
