// The named profiles and spectra that follow from time averages.
#pragma once

#include <vector>

#include "analysis/statistics/kinds.hpp"
#include "analysis/statistics/old_drags.hpp"
#include "analysis/statistics/quantity.hpp"
#include "analysis/statistics/spectra.hpp"
#include "analysis/statistics/symmetry.hpp"

namespace millrace::inline analysis {

// What a whole span is like, by which the quantities of each part of it are defined too.
struct Regime {
  bool is_sheared = true;
  bool flows_past_walls = true;  // as the function of that name finds
  std::array<bool, kMostScalars> has_source{};
  std::vector<double> fluid_shares;  // as fluid_shares_of gives them
  OldDrags old_drags;
};

// Each statistic's mean rows, rising in height. It has none if no sample had it.
struct Averages : ByStatistic<std::vector<double>> {
  Symmetry symmetry;
  // What the walls' swing leaves in the mean of w: on the walls, and at each height.
  double swing_on_walls = 0;
  std::vector<double> swing;
  std::array<InPlane, 2> wall_shifts{};  // as Window::mean_wall_shifts
  bool walls_change = false;             // their velocities, between the first sample and the last
  Regime regime;

  // The mean of u and w without that.
  InPlane steady_velocity(Index j) const {
    const MomentSample& at = records_in<MomentSample>((*this)(Statistic::moments))[j];
    return {at.u.first, at.w.first - swing[j]};
  }
  // The means of the forces in plane j.
  HeldForces held_forces(Index j) const;
};

// Below this share of the mean's square, the higher moments are lost in the mean's rounding.
inline constexpr double kLeastRelativeVariance = 1e-6;

// What a mirror between the walls does to whatever holds an odd number of v's, or of slopes in y.
inline constexpr double kOdd = -1;

// One of each of `rows`' spectra, whose first abscissa is `heights`.
Quantity spectrum_of(std::span<const double> rows, Index spectra, Index spectrum, Along axis,
                     Abscissa heights, const Grid& grid);

// From the statistics that are not bulky. Those that are not costly must have rows.
std::vector<Quantity> quantities_of(const Averages& averages, const Case& given);

}  // namespace millrace::inline analysis
