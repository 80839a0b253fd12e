// The built-in start fields.
#pragma once

#include "case/case.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline physics {

// Fills a block in the walls' frame. A cell's value depends on the case and its global index alone.
void fill_start(const Case& settings, const Velocity& velocity);
// The two parts of which that is the sum. The disturbance may have a small mean of its own.
std::vector<InPlane> start_profile(const Case& settings);
template <class Real>
void fill_disturbance(const Case& settings, const VelocityOf<Real>& velocity);

// The profile that such a start tends to, for an inflow that keeps it.
std::vector<InPlane> lasting_profile(const Case& settings);
// The -dp/dx that would keep it so. Under a flow rate, only a laminar one's is exact.
double lasting_force(const Case& settings);

// Whether the start is, or soon turns, turbulent.
bool starts_turbulent(const Case& settings);

// In [-1, 1), for a cell's place in the whole grid.
double cell_noise(std::uint64_t seed, Index cell);

// 1 in a closed channel. In an open one it falls smoothly to 0 at the lid.
double fade_at_lid(const Case& settings, double y);

}  // namespace millrace::inline physics
