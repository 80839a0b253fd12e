// What the heights that one process holds add to the numbers by which convergence is judged.
#pragma once

#include <functional>

#include "analysis/statistics/old_drags.hpp"
#include "analysis/statistics/walls.hpp"
#include "analysis/statistics/windows.hpp"

namespace millrace::inline analysis {

// Gives a statistic's stored sums at the caller's heights.
using OwnSums = std::function<ConstView(Statistic)>;

// What each window's sums add up to over the heights.
struct WindowTotals {
  struct Scalar {
    double sum, squares;  // of the mean profile about its origin
    double variance;      // about that profile
    std::array<double, 2> wall_flux, wall_value;
  };
  double turbulent_energy, vv, mean_energy;
  InPlane flow;
  std::array<InPlane, 2> stress;
  InPlane thrust;  // with which the forces that no wall holds keep the fluid back
  std::array<Scalar, kMostScalars> scalars;
};

class OwnHeights {
 public:
  // Keeps `settings`, and the views that `own` gives.
  OwnHeights(const Case& settings, const OwnSums& own);

  // The mean flow is taken past the walls, and without what their swing leaves in it.
  WindowTotals totals(Index place, const Window& window) const;
  // Adds the window's sums, times `gain`, over `weight`. `means` has an entry for every height of
  // the grid.
  void add_momentum(Index place, const Window& window, double gain, double weight,
                    std::span<MeanMomentum> means) const;
  // How much the profile of vv differs between two runs of windows, summed over the height.
  double change_of_vv(const Windows& windows, Range earlier, Range later) const;
  // Whether the stresses in the totals are only a part of the walls'.
  bool lacks_wall_stress() const { return old_drags_.are_mixed(); }

 private:
  void add_height(Index j, Index window, const Window& samples, WindowTotals& totals) const;
  HeldForces held_at(Index j, Index window) const;

  const Case& settings_;
  ConstView moments_;
  std::array<ConstView, kHeldForces.size()> held_;
  ConstView scalars_, offsets_, spanwise_flux_;
  OldDrags old_drags_{settings_};
  Walls walls_ = walls_of(settings_);
  std::vector<FrictionWall> friction_walls_ = friction_walls(settings_);
  Swing swing_{settings_};
  bool unsteady_mean_ = has_unsteady_mean(settings_);
};

}  // namespace millrace::inline analysis
