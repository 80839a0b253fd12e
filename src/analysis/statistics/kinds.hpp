// The table of the statistics that a run accumulates. Each is saved as named arrays, whose y is the
// height, whose z counts time, and whose x runs over a row of values.
//
// A row's meaning never changes once it has been released. To keep something new, add an entry: an
// older save then simply has no weight for it.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "analysis/statistics/sample.hpp"
#include "case/drives.hpp"

namespace millrace::inline analysis {

enum class Statistic {
  moments,          // a MomentSample
  budgets,          // a BudgetSample
  quadrants,        // QuadrantSums
  spectra,          // a SpectrumShape
  spectrograms,     // the same with the cospectrum; v and uv are those of the lower face
  plane_spectra,    // by band in x, variable, and band in z
  velocity_pdfs,    // kPdfBins shares of the plane for each of u, v and w
  wall_shear_pdfs,  // the same for the stresses in x and z
  // A case that lacks what these are about has none of their arrays.
  scalar_moments,       // each scalar's ScalarMomentSums, as scalar_sample leaves them
  scalar_budgets,       // each scalar's ScalarBudgetSums
  scalar_spectra,       // a SpectrumShape of the scalars
  scalar_spectrograms,  // the same
  forces,               // the ForceSums of each force, by its place in terms::budget_names
  drag,                 // the DragSums of what the lower wall holds
  wall_wave,            // WallWaveSums
  travelling_wave,      // the same, for the budgets
  plane_moments,        // a PlaneMomentSample, if the mean flow is unsteady
  wall_offsets,         // beside each wall, each scalar's Ghost::offset, if any changes in time
  // If the walls oscillate, the density of the stress in z. Its half of `wall_shear_pdfs` is then
  // unused: earlier releases left the oscillation out of what they put there.
  wall_wave_pdfs,
  spanwise_flux,  // vw on the lower face, if the stress is skewed
  local_forces,   // the DragSums of the turbines and maps that no wall holds; see old_drags.hpp
  sources,        // each scalar's SourceSums, if the case has [[forces]]
  upper_drag,     // the DragSums of what the upper wall holds
  blowing,        // the square of v on each wall, if the upper one blows
};

// By terms::Holder.
inline constexpr std::array kHeldForces{Statistic::drag, Statistic::upper_drag,
                                        Statistic::local_forces};

struct StatisticKind {
  enum class Heights { all, chosen, walls };

  const char* name;
  Heights heights;
  bool costly;  // taken only from the samples that have budgets
  bool bulky;   // kept for runs of windows, and so without error bars
  Index (*width)(const Case& settings);

  // Only for an entry of the table itself.
  Statistic statistic() const;
};

inline constexpr Index kStatisticCount = 24;
extern const std::array<StatisticKind, kStatisticCount> kStatisticKinds;

inline const StatisticKind& kind_of(Statistic statistic) {
  return kStatisticKinds[static_cast<Index>(statistic)];
}

// One value for each statistic.
template <class T>
struct ByStatistic : std::array<T, kStatisticCount> {
  T& operator()(Statistic statistic) { return (*this)[static_cast<Index>(statistic)]; }
  const T& operator()(Statistic statistic) const { return (*this)[static_cast<Index>(statistic)]; }
};

struct StatisticArray {
  std::string name;
  Range heights;
};

// Rising in height. A statistic that is kept at only some heights has an array for each.
std::vector<StatisticArray> arrays_of(const StatisticKind& kind, const Case& settings);

// A probability density has equal bins, from minus to plus its reach. That is in standard
// deviations for a velocity, and in the case's expected stress for the wall shear.
inline constexpr Index kPdfBins = 240;
inline constexpr double kVelocityPdfReach = 12;
inline constexpr double kWallShearPdfReach = 6;
inline double wall_shear_scale(const Case& settings) {
  const double velocity = greatest_friction_velocity(settings);
  return velocity != 0 ? velocity * velocity : settings.flow.viscosity;
}

}  // namespace millrace::inline analysis
