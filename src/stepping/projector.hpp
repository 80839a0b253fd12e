// Makes a velocity divergence-free, and gives it its flow rate.
#pragma once

#include "job/case.hpp"
#include "kernels/flow/momentum.hpp"
#include "messages/reduction.hpp"
#include "pressure/pressure_solver.hpp"
#include "stepping/halo.hpp"
#include "stepping/plane_means.hpp"
#include "stepping/tiles.hpp"

namespace millrace {

// p_next = newer p + older p_before + phi, ghosts included, and a constant that keeps it small.
struct PressureUpdate {
  ConstView p, p_before;
  View p_next;  // may be either of them
  PressureGuess guess;
};

struct Projection {
  Velocity velocity;   // with kFluxGhosts on entry, and kStencilGhosts after
  Velocity reference;  // for coding the halos
  View phi;            // overwritten
  double step = 1;     // velocity -= step grad(phi)
  PressureUpdate pressure;
  double band_factor = 0;                 // of the stage's implicit solve
  const PerLine<Drift>* drift = nullptr;  // to be taken back
};

struct Projected {
  double added_u = 0;  // for the flow rate, away from the walls
  Peaks peaks;         // of the velocity as it came
};

// Plane means and the flow rate are summed before the solve, since a gradient changes neither, so
// those sums travel while it runs.
class Projector {
 public:
  Projector(const Block& block, const Band& band, const Tiles& tiles, const FlowSettings& flow);

  // Renews `means`.
  Projected project(const Projection& task, PlaneMeans& means);

  // For a velocity that comes from elsewhere.
  void fill_ghosts(const Velocity& velocity) const;
  void fill_ghosts(const View& pressure) const { scalar_halo_.exchange({{&pressure, 1}}); }

 private:
  void find_response(double band_factor);
  void start_sums(const Projection& task);
  Projected finish_sums(PlaneMeans& means);
  void correct(const Projection& task, Tile tile) const;

  const Block& block_;
  const Band& band_;
  const Tiles& tiles_;
  const FlowSettings& flow_;
  std::unique_ptr<PressureSolver> solver_;
  Halo scalar_halo_, velocity_halo_;
  Reduction over_row_, over_job_;
  PerLine<LineSurvey> surveys_;
  std::vector<double> plane_sums_;
  std::vector<Elimination> rows_;
  std::vector<double> response_;  // of each plane to a uniform force, from 0 at a stiff wall to 1
  PlaneMeans shifts_;
  double pressure_shift_ = 0;
};

}  // namespace millrace
