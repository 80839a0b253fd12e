// Makes a velocity divergence-free, and gives it its flow rate.
#pragma once

#include <optional>

#include "kernels/flow/momentum.hpp"
#include "messages/reduction.hpp"
#include "pressure/pressure_solver.hpp"
#include "stepping/halo.hpp"
#include "stepping/plane_means.hpp"
#include "stepping/tiles.hpp"

namespace millrace {

struct Projection {
  Velocity velocity;  // with kFluxGhosts on entry, and kStencilGhosts after
  View phi;           // overwritten
  double step = 1;    // velocity -= step grad(phi)
  std::optional<double> bulk_u;
  Velocity reference;                     // for the halos
  const PerLine<Drift>* drift = nullptr;  // to be taken back

  // p_next = newer p + older p_before + phi, ghosts included, and a constant that keeps it small.
  // p_next may be p or p_before.
  ConstView p, p_before;
  View p_next;
  PressureGuess guess;
};

struct Projected {
  double added_u = 0;  // for the flow rate
  Peaks peaks;         // of the velocity as it came
};

// Plane means and the flow rate are summed before the solve, since a gradient changes neither, so
// those sums travel while it runs.
class Projector {
 public:
  Projector(const Block& block, const Tiles& tiles, double wall_u);

  // Renews `means`.
  Projected project(const Projection& task, PlaneMeans& means);

  // For a velocity that comes from elsewhere.
  void fill_ghosts(const Velocity& velocity) const;
  void fill_ghosts(const View& pressure) const { scalar_halo_.exchange({{&pressure, 1}}); }

 private:
  void start_sums(const Projection& task);
  Projected finish_sums(const Projection& task, PlaneMeans& means);
  void correct(const Projection& task, Tile tile) const;

  const Block& block_;
  const Tiles& tiles_;
  double wall_u_;
  std::unique_ptr<PressureSolver> solver_;
  Halo scalar_halo_, velocity_halo_;
  Reduction over_row_, over_job_;
  PerLine<LineSurvey> surveys_;
  std::vector<double> plane_sums_;
  PlaneMeans shifts_;
  double pressure_shift_ = 0;
};

}  // namespace millrace
