// What the flow does to each wall.
#pragma once

#include "analysis/statistics/profiles.hpp"
#include "analysis/statistics/windows.hpp"

namespace millrace::inline analysis {

// The value that meteorology uses.
inline constexpr double kKarmanOfSurfaceLayer = 0.4;

// With which the fluid pulls each wall, and all that the wall holds. What their swing
// leaves in the mean is left out.
std::array<InPlane, 2> steady_stresses(const Averages& averages, const Case& settings);

// Those under "walls/": stresses, friction Reynolds numbers, the veer and the power spent.
void add_wall_quantities(const Averages& averages, const Case& settings,
                         std::vector<Quantity>& quantities);

// Whether the mean flow past the walls is more than the rest of eddies, swings or streams that
// cancel. It may have any direction, and any cause.
bool flows_past_walls(const Averages& averages, const Case& settings);

// From the x axis, or from the geostrophic wind, towards z. In degrees.
double veer_of(InPlane direction, const Case& settings);
// For that. A geostrophic wind that changes gets its mean over the span.
Case with_wind_of(const Window& span, Case settings);

}  // namespace millrace::inline analysis
